# A memory limit that was set after the start did not bound requests

- **Found by** the project's own arithmetic; it was not reproduced on a running mount.
- **Symptom:** about 700 blocked writers of 1 MiB would exceed a limit of 1 GiB that was set on a running mount.
- **Cause:** the bound on request buffers was computed once, with the size of requests.
- **Fix:** the bound follows the limit.
- **Still open:** the exception that avoids a deadlock can exceed the bound, and kernels before FUSE 7.45 cannot be asked to forget names.
- **Cost:** after such a change, 384 blocked writes make all other calls wait, instead of 3,072.
- **Test:** `TestRequestBuffersFollowALimitThatIsSetAfterTheStart`.
