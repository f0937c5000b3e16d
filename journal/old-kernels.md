# Linux before 6.6

## Problem

Before Linux 6.6 a descriptor with direct I/O cannot have a shared mapping, so the first read-write open of a version uses the page
cache. That path had only been simulated, where it passed 17 of 18 checks of the whole-version matrix.

## Running Debian's 6.1 under emulation

| Guest | Outcome, on a host with a load of 200 to 470 on 32 cores |
| --- | --- |
| 2 to 4 processors, real time | Clusters did not start in 2 minutes: TLS handshakes and heartbeats timed out. It looks like a hang |
| `-smp 1 -icount shift=1`, one metadata and three storage nodes, one guest per few tests | Chosen. Guest time follows executed instructions, so timeouts do not depend on the host. A cluster starts in 2.5 s of guest time |

One processor finds no race that needs two. So the differential test also ran natively with `canMapDirectIO` forced to false.

## Findings

| Fault | Found by | Change |
| --- | --- | --- |
| `MAP_SHARED` of an `O_APPEND` descriptor gave `ENODEV` | The matrix | The first readable appender is cached. An append that the kernel cached at an outdated size invalidates the pages. One that it split at a page boundary stays contiguous |
| `RWF_APPEND` after adopting another version overwrote its last bytes, or left a gap of zeros | Differential test and POSIX suite on 6.1 | A cached descriptor's kernel size can be outdated too, so its calls are inspected |
| A store was lost if a second open preceded the mapping and wrote to the same page | Reading; then reproduced | The later save gives `EIO` |
| Storing the last byte, to raise the kernel's size, changed the bytes of a cached write | Native run, `FollowedAppends` seed 147 | The explanation that fits: the kernel sends cached pages unlocked, so the store reached one before the mount did. The store now has an unreadable source, so it raises the size and copies nothing |
| The offset after an append was too large after adopting a shorter version | POSIX suite | The size is lowered for cached descriptors too |

## Results on 6.1.197

The matrix passes 18 of 18 checks, run one at a time with a timeout of 800 s instead of 110 s. The units start, restart, recover from
SIGKILL and stop under systemd 252, and a mount from `/etc/fstab` works. Two cases of `TestRoundTrips` count extra reads unless the guest has
`NO_WAKEUP_PREEMPTION`, because the mount otherwise runs before its caller sleeps and cannot inspect the call.
`RenameOfBusyDirectoryOnAnotherShard` was stopped unfinished, with no request waiting in the mount. The same happened natively, and no rename
starved. A mount with `entry_cache` acknowledges recalls late, so from the fourth round the shard leased it nothing for 30 s, and the test waited
for a cached path. Each round now restarts the mount: 6.7 s in all on one core with four busy loops, instead of over 150 s. With default settings, and
the cluster, 8 path walkers and 8 busy loops on one core, the slowest of 20 renames took 0.07 s. The guest was not run again.

A second run followed the request loop, the prefetches and the page loader, and found no fault. The matrix passed 18 of 18, and so did the
differential test with 12 programs per profile and 24 tests of the POSIX suite. The mount's unit restarts and stops with `KillMode=process`.

## `syncfs`

The kernel sends `FUSE_SYNCFS` only if `fc->sync_fs` is set, which virtiofs and recent `fuseblk` mounts do. The `INIT` flag `FUSE_HAS_SYNCFS`
of protocol 7.47 lets a privileged server ask for it. Linux 7.3 has protocol 7.46 and does not offer the flag, and go-fuse 2.12 has no
handler for the request. So the mount can neither save at `syncfs` nor fail it.

## Wrong guesses

- "An empty store raises the size." It did not, and `sendfile` stopped early. The 12 programs per profile of CI missed that; 100 found it.
- "Any invalidation after a misplaced append is enough." On 6.1 a read then returned 219 zeros beyond the end. An invalidation that
  begins after the write has returned keeps a short read from lowering the size, so only the last request of a call starts one.
- Letting the second open join a later mapping was not built. Its first write would have to read the opener's `/proc/PID/maps`, which
  takes the exec lock, while the kernel holds an inode lock that a close during `execve` needs.
