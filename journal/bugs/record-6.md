# A lost lock did not fence the saves of a killed holder

- **Found by** an independent model that checked recorded histories.
- **Symptom:** a job was killed while its mount was cut off. Its writes were committed later, under the next holder's lock, as in 0.4.0.
- **Cause:** the fence looked for the editors in `/proc` at the commit, when they had exited.
- **Fix:** it also compares their ids with the holder's, and uses the ancestry that each orphaned save records.
- **Test:** `TestLockExclusion/LostLockFencesTheSavesOfKilledProcesses`.
