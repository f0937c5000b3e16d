# `quota list` omitted projects without a limit

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A project made with `--bytes 0` for a scope was not listed.
- **Cause:** The list had only the root shard's nonzero limits.
- **Fix:** It has each project with usage on any shard whose directory is a project root.
- **Test:** `TestProjectWithoutLimitIsListed`.
