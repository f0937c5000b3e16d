# Reading a name before the kernel's lock

**Problem.** The kernel sends both LOOKUPs of a rename while it holds the mount's one rename lock, and the LOOKUP of a create or unlink
while it holds the directory's lock. Each is a round trip. In the wave a rename took 148 ms per job, of which under 40 were requests; the
rest was the wait for the lock.

## Options

| Option | Outcome |
| --- | --- |
| Answer such a LOOKUP with a guess, since the shard validates the mutation | Not built. It would save 21 of a job's 81 lookups, but the guess is safe only for the last component, and nothing proves that. `mkdir /data/x`, where `/data` links to the mount's `x`, looks up `x` in the middle of the walk, and an overlay file system looks up the same name without changing it. `/proc/TID/stack` would tell, by function names that change between kernels |
| Leases on file names | Excluded by N5: creating a file never waits for a lease |
| **Take the names from the caller's system call, and start the real read before the wait** | Built, and later removed. The answer is a linearizable read inside the same call, so a wrong name only wastes a round trip |
| The same for every call, at the first LOOKUP, so that the read overlaps the walk | Built and dropped. 74 early reads per job, 5 to 13% more CPU in the mounts, and no gain: 598, 500, 552 thousand jobs per hour without and 546, 471, 556 with, alternately on a busy machine |

Inspecting a call costs at least 11 µs, so the mount does it only when a second walk begins after one that stopped at a directory, or when a
walk reaches a directory with a mutation in flight. That gives 4.8 early reads per job, and no additional read.

## Result

An idle 32-core machine, alternating runs; commit e63309f with early reads disabled and enabled. `ops` ran at scale 0.25.

| | Without | With |
| --- | --- | --- |
| Wave, median `rename`, ms | 32.6; 27.4; 29.4 | 21.5; 17.8; 19.6 |
| Wave, median job, ms | 717; 594; 590 | 659; 590; 586 |
| Wave, thousand jobs per hour | 598; 589; 599 | 530; 709; 590 |
| `rename_across_directories` per second | 1,710; 1,932; 1,974 | 2,984; 2,764; 2,819 |
| `create_shared_directory` per second | 2,602; 2,673; 2,656 | 1,559; 3,333; 2,923 |

Renames between directories are 45% faster. A gain in the wave's rate is not shown: the time moves to other calls, because the cores are
nearly full, and four of the six runs had a stall, with renames of up to 1.4 s, that raised the p99 job time from about 1 to over 2 s. The run with 1,559
creates per second also had a third of the usual rate for renames within a directory, and the host was short of CPU during it.

**Wrong guess: this would fix `hotdir` by create.** Its ratio to the control was 0.74, 0.73 and 0.73 before (6ae32d0), and 0.65, 0.73 and
0.70 after. 108 of a mount's 141 creates did read early, but a lookup was the small part: the CREATEs alone held the lock for 1.35 s, at
9.6 ms each. The kernel allows one at a time per mount, so only a faster commit under load can raise the ratio.

## Failures

- The first version used the other name's result for a rename's source. `x, s = s[i], slices.Delete(s, i, i+1)` reads `s[i]` after the
  deletion. The kernel hid the false ENOENT by repeating the LOOKUP, and the wave passed; only the count of early reads was off.
- A read that no LOOKUP used could answer a later call with the same registers, as when a program reuses a path buffer. The mount now
  compares the paths too.
- A loser of a `mkdir` race has read the name as absent. Saying so after the winner's `mkdir` makes the kernel drop the dentry and detach
  any mount on it. The mount reads again if the kernel has another directory there.

The last two were found by reasoning, and each has a test. The test for the reused buffer failed in 11 of 15 runs without its check; it
cannot force an early read.

## Choice: removed

The last commit with early reads is 987b4f2. A review found a fourth stale answer, and after its fix a fifth that cannot be closed
([library-review.md](library-review.md)): the kernel gives a system call no identity, so a read that one call did not use can answer
an identical later call. The same argument keeps the entry cache off. The gain was in one `ops` phase and not in the wave, and the
price was reading the memory of every caller.
