# The mount's CPU in a wave of jobs that are not root

## Problem

The mount took half of a wave's CPU, and a job sent about 480 LOOKUPs. In a profile, reading `/proc/TID/status` for the caller's groups was 26% of
the mount, the rest of `Lookup` 14%, and sending replies 13%.

## Method

Two or three clusters ran `vulcan bench wave --scale 0.1 --user nobody` simultaneously on the same 5 cores of a busy AMD EPYC virtual machine, each with 3
metadata nodes, 3 storage nodes and 2 mounts on tmpfs. Figures are per job, over the middle of the run. They vary twofold with the machine's load,
so compare only within a row.

| Change | Before | After |
| --- | --- | --- |
| Groups on demand, kept `/proc` descriptors, the short path, one inspection per call and sharded tables, together | 92 ms, 17,700 allocations, 800 context switches | 54 ms, 8,900, 560 |
| Huge pages for the heap, two runs | 37.9 and 39.4 ms, 554 and 545 MB resident | 34.1 and 35.1 ms, 577 and 591 MB |
| Release 0.5.0 against all changes, including those to other packages | 73 ms, 18.5 jobs/s, p99 2.7 s | 43 ms, 24.2 jobs/s, p99 2.2 s |

The first row was not measured in parts. By the profile, about 60% of its gain comes from the groups.

One caller's `stat` of a leased path with 7 components, in calls per second:

| Directories | Before | Short path | Groups kept for the call |
| --- | --- | --- | --- |
| Searchable by all | 1,811; 2,071 | 4,711; 4,352 | 5,446; 5,739 |
| Searchable only through a supplementary group | 2,146; 2,261 | 2,262; 2,721 | 4,943; 4,070 |

## Choices

**Groups on demand.** `GroupsUnknown` grants only what every set of groups grants, so a check that passes without `/proc` is right. A denial is repeated with the
true groups. The prototype always tried without groups first. In a project directory with mode 2770, each component would then have cost a refused
call to a shard, so the mount chooses by the attributes that it has last seen. Mutations still carry the true groups. A write uses those of the
thread's last such request, unless the file has a set-group-id bit.

**The short path** (`leased_lookup.go`) serves a directory that the kernel already has under that name. It asks the lease cache each time. The prototype kept
encoded replies, which would save about 4% more, but needs every end of a lease to invalidate a second cache.

**One inspection per call.** The first LOOKUP reads the call for `..`, and the last used to read it again. It now reuses the result if the path spells out
the entry from the mount point.

## What did not help, or was not built

| Idea | Outcome |
| --- | --- |
| One waiting reader instead of three | 10% fewer context switches, and no clear change of CPU: 40.4 and 36.4 ms against 37.9 and 39.4 |
| Kernel caching of entries behind an uncached LOOKUP | A walk from an `O_PATH` descriptor to a cached directory sends no request, and only inspection reveals that descriptor. Not built |
| `FOPEN_NOFLUSH` for readers | Only FLUSH reports the close that ends `fcntl` locks, and a reader can lock after its open. At most 23 of 630 requests |
| Profile-guided optimization, from a wave's profiles of all node types | The user time of all nodes was 47.9, 46.8 and 48.5 ms per job with it, and 48.8, 47.2 and 50.4 without, on a quiet machine. Not kept: 2% of that is under 1% of a job, and the profile would have to be renewed |
| Fewer collections | The collector ran less than once per 100 jobs after the first change |

A wrong guess was that `systemcall.Wait` often sleeps for a caller that is not asleep yet. Its sleeps were under 1% of the system calls in an execution trace.

## What remains

Before huge pages, system calls were 46% of the mount: replies 18%, of which a third is the switch back after the woken caller has preempted the
reader, reading requests 5%, sockets 10%, and `/proc` 6%. Map lookups were 5%, and allocation 4%. Only fewer requests would remove much more, as in
[sealed trees](sealed-trees.md).

With 128 jobs per mount, a job sent 840 LOOKUPs instead of 470. Each manager polls a path every 100 ms, so that load grows with the number of waiting jobs.
