# `fsync` saved nothing after another holder of the descriptor was killed

- **Found by** an independent model that tested the mount.
- **Symptom:** a worker's `fsync` and `close` returned 0 while its wrapper was killed, and the file kept another mount's earlier save.
- **Cause:** the kill marked the whole working copy as orphaned. The worker's commit then gave a conflict, which every save ignored.
- **Fix:** each call records whether its own caller was killed. A copy counts as orphaned only while it has no open handle and no later edit. Only the save of a lone `O_TRUNC` ignores a conflict, so a lock call no longer discards such a copy either.
- **Test:** `TestConfirmedSaves/FsyncSavesAlthoughAnotherHolderIsKilled`.
