# A save removes a setuid bit that another mount set after the last write

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** The mode ends as 755, where a local disk has 4755.
- **Cause:** The commit removes set-id bits, because it is the moment at which other mounts get the bytes.
- **Fix:** From format 5 the inode has the time of the `chmod`, and the commit that of the last write. The bits stay if the `chmod` is later,
  and the only unprivileged writer owns the file and may set them. So a clock error gives nobody a new privilege. Any other
  writer's save still removes them, because the caller of `chmod` had not seen its bytes.
- **Rejected or failed:** Only clocks could order the write and the remote `chmod`, and an error would leave unseen
  code setuid. An exact order needs a call to the shard for every write. Neither was tried.
- **Failed attempt:** The mount omitted the removal if the writer owned the file and no set-id bit was known. The mode was then 4755.
  But when root read the old bytes on another mount and ran `chown root` and `chmod 4755`, the user's `close` made the unseen bytes
  setuid root. Only the commit's log entry can check the owner atomically, and that needs a new format.
- **Test:** `TestAccessRules/SaveKeepsSetuidOfALaterRemoteChmod`, `TestCommitKeepsOnlySetIDThatItsWriterCouldSetLater`.
