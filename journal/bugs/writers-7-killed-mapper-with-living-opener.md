# A killed worker's mapping replaces a newer version while its parent lives (open)

- **Found by** an independent model that tested the fixes of concurrent writers.
- **Symptom:** a parent opens a file, and its forked worker maps it and is killed in an outage. The late save replaces the restarted job's version, as in 0.4.0.
- **Cause:** the fix of [mount-17](mount-17-killed-mapping.md) asks whether the opener lives, which need not be the process that mapped the file.
- **Rejected:** deleting that check. A living process would then lose a save that 0.4.0 kept.
- **Test:** `TestWriterOrder/KilledMapperWithLivingOpener`, an expected failure.
