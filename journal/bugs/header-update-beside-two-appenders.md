# A header update failed if two mounts had appended

- **Found by** an independent model's fuzzer of appends and locks, in 3 of 1,263 programs.
- **Symptom:** a writer changed a header, with or without a lock. Another mount and an open of its own mount appended. Its save gave `EIO`.
- **Cause:** a mount merges only across its own saves. It then failed any copy that lacked one of its appends, before the merge by comparison.
- **Fix:** after another client's save, a writer that has not resized the file merges by comparison, and fails only if that does.
- **Cost:** none.
- **Test:** `TestLockedMerges/HeaderUpdateMergesWithAppendsOfTwoMounts`.
