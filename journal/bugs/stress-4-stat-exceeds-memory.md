# `du` of large files exceeded the mount's memory limit

- **Found by** an independent model that tested limits under load.
- **Symptom:** 96,000 files of 64 blocks took 1,621 MiB under a limit of 1,024 MiB.
- **Cause:** a lookup returned 64 extents, twice, and the mount kept both copies. Its bound on known files ignored the limit.
- **Fix:** a lookup returns 4 extents, as a listing does, and the bound follows the limit. In the test, a known file fell from 20,766 to 4,367 bytes.
- **Rejected:** pruning by bytes alone. It runs every 2 s, and kernels before FUSE 7.45 cannot prune.
- **Cost:** the first read beyond the fourth extent, at most 16 MiB, takes one more call to the shard.
- **Test:** `TestKnownLargeFileTakesLittleMemory`, `TestNodeCountFollowsTheBudget`.
