# The benchmark driver

A wave at scale 1 reads about 50 GB, and every byte has to be verified on the cores that the file system also uses. A slow
driver would make all file systems look alike.

- **Content.** A page is the XOR of two windows of a 264 KiB random table, so any range can be computed alone. It verifies
  at 10 GB/s on one core. On a local ext4 directory the wave ran at 5.2 million jobs per hour, 13 times the fastest peer.
  No other generator was measured.
- **The same mix for every seed.** The input sizes are heavy-tailed, and one job in 8 reads up to 256 MiB, so independent
  draws would move the total work between runs. Sizes and job kinds are shuffled quantiles instead.
- **Cold caches.** Writes seed the writer's cache, and every mount reads the references. A job therefore never chooses a
  reference or software file that its own mount wrote. That changes the Zipf shares by less than 10% on 8 mounts.
- **Polling.** An interval alone would round every job's time up. The manager also polls when its job exits, which makes
  that poll a check of open-after-save.
- **Known cost.** Jobs share one address space. On the local directory, `mmap` calls waited a median of 13 ms,
  presumably for its lock; on MooseFS, 0.02 ms. This understates only a file system that is as fast as a local one.

## First runs on the peers

One run each of `vulcan bench wave`, 6 storage nodes and 8 mounts, on a 32-core machine shared with other work. No job
failed. They show that the driver works on the peers; [docs/reference/performance.md](../docs/reference/performance.md) has the comparison.

| System | Thousand jobs per hour | p99, s | Load average at the start |
| --- | --: | --: | --: |
| MooseFS, changelog not synced | 398 | 2.4 | 9 |
| The same | 268 | 4.9 | 251 |
| MooseFS, changelog synced | 108 | 5.8 | 77 |
| CephFS | 127 | 9.8 | 13 |
