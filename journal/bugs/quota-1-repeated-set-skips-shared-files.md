# Repeating an interrupted `quota set` skipped files with links elsewhere

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** A tree with a copy by `cp -al` counted as 0 bytes.
- **Cause:** A regression of the fix of tools-15, which took shared files only if the root was not yet a project. The
  root changes first.
- **Fix:** Only a command that alters the limit of an existing project skips them. The repetition of an interrupted
  command inherits its choice from the stored change.
- **Test:** `TestRepeatedSetQuotaTakesSharedFiles`.
