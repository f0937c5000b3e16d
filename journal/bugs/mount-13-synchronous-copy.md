# `copy_file_range` to an `O_SYNC` descriptor saved nothing

- **Found by** an independent model that tested the mount.
- **Symptom:** after the call, another mount read 0 of 100 bytes. `fallocate` did the same.
- **Cause:** only WRITE checked the flag.
- **Fix:** every change through a synchronous handle ends with a save.
- **Test:** `TestConfirmedSaves/SynchronousDescriptorSavesEveryChange`.
