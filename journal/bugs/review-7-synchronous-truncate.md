# `ftruncate` with `O_SYNC` saved nothing

- **Found by** an independent model that reviewed the design.
- **Symptom:** after the call, another mount read the old size.
- **Cause:** only WRITE checked the flag.
- **Fix:** every change through a synchronous handle ends with a save.
- **Test:** `TestConfirmedSaves/SynchronousDescriptorSavesEveryChange/ftruncate`.
