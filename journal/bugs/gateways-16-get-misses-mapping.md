# An S3 get missed the stores of a job that had exited (gateways-16)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** a job mapped its output, closed the descriptor, stored and exited. A later get had the previous bytes.
- **Cause:** only the lookups of mounts waited for an announced save.
- **Fix:** the path walk of the Go API waits in the same way, so the gateway and the file commands do too.
- **Cost:** an open of a file whose mapping is in use can take 250 ms, as on a mount.
- **Test:** the case `GoClientAfterUnmapSeesMappedWrites` in `test/posix`.
