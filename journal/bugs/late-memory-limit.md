# A memory limit that was set after the start did not bound requests

- **Found by** the project's own arithmetic; it was not reproduced on a running mount.
- **Symptom:** about 700 blocked writers of 1 MiB would exceed a limit of 1 GiB that was set on a running mount.
- **Cause:** the bound on request buffers was computed once, with the size of requests.
- **Fix:** the bound follows the limit.
- **Cached names:** kernels before FUSE 7.45 have no request to forget unused nodes. There the mount invalidates the entries of closed files. That would detach mounts below a directory, so for those it reconfigures the superblock, whose `shrink_dcache_sb` frees only unused dentries. It needs root, and drops the pages of closed files, so it comes second (`TestMemoryLimitBoundsCachedNames`).
- **Still open:** the exception that avoids a deadlock can exceed the bound, by one buffer per blocked writer. So can cached directories on the mount of a user other than root.
- **Cost:** after such a change, 384 blocked writes make all other calls wait, instead of 3,072.
- **Test:** `TestRequestBuffersFollowALimitThatIsSetAfterTheStart`.
