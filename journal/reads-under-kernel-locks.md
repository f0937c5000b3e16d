# Reads under the kernel's locks, and calls that change nothing

**Problem.** The kernel looks up both names of a rename under the mount's one rename lock, and the name of a new file under
its directory's lock. On separate machines, release 0.3.0 held the rename lock for 7 + 7 ms of reads and 13 ms of mutation.
Leases on whole directories do not reach the directories that matter most, because every mount changes those.

## Changes

Counts are from two mounts on one machine. Each change needs the caller's system call from `/proc`, or else falls back to a read.

| Change | Gain | Cost |
| --- | --- | --- |
| The LOOKUP of a directory with a recent rename leases the rename's names | With the next row, none of 1,066 LOOKUPs under the lock read in `wave` and `publish`, and 26 of 2,001 in `hotdir`. Not counted alone | One read of `/proc` per LOOKUP of such a directory |
| The destination of a file's plain rename is reported absent, and the shards decide | `publish`: 7.5 to 4.1 reads per publication | A poll of the mount table, because an absent name would detach a mount on it. Off in other mount namespaces |
| So is the unleased name of an open with `O_CREAT` and `O_EXCL` or `O_TRUNC` | One round trip under the directory's lock instead of two | A name in use costs a mutation instead of a read, so a rewrite turns it off until the next new file |
| The kernel's repeated LOOKUP of a replaced name uses the first one's result, in a read-only open | One read instead of two. A first bound of 50 ms was shorter than the queue at the lock on separate machines | See the failures below |
| The LOOKUP of a directory with a recent rename reads the next component of any other call | No read under that directory's lock, for which a rename waits with the rename lock held | Two inspections per call |
| `fstat` within 100 ms of the LOOKUP, or of a create, makes no call | One read per file that stdio or Python opens, where no lease answers | None: the bound was already 100 ms |
| A chown or chmod to the current values is part of the next save | `single-caller`, 600 modules: 8,507 to 7,898 mutations | A read, unless the state is leased |
| Any other chmod of a new file starts its upload | `tar` waits for three durable writes per file in sequence instead of four | One more block if the program writes on |
| The timer that detects a killed caller starts when a request first blocks | Starting it for every request was 5% of the mount's CPU in the wave | None |

**Failure.** The repeated LOOKUP first reused the shard's answer. But the first LOOKUP may go on to wait for the save of an unmapped
file, and the kernel may forget the file between the two, so the open missed that save. It now reuses the state that was replied.

**Failure.** Both kinds of reuse could answer a thread's next, identical call. A `stat` that entered the directory through a bind mount
found a removed name, and so did an open after one that the kernel had refused without an OPEN. Both now need a path that spells out
the parent from the mount point, in the mount's own namespace, because the parent's LOOKUP discards earlier reads. Other paths read again.

With leases and before the read of the next component, on one idle 32-core machine (medians of three alternating runs):

| `single-caller --scale 0.1`, s | `tar x` | `du` | `ls -l` | Import: cold; warm; linked | `cp -al` | `git status` | `rm -r` | `wave --scale 0.2`, thousand jobs/h |
| --- | --: | --: | --: | --- | --: | --: | --: | --: |
| Release 0.3.0 | 1.54 | 0.20 | 0.22 | 0.67; 0.58; 0.69 | 1.31 | 0.25 | 0.96 | 534 |
| Now | 1.37 | 0.08 | 0.12 | 0.43; 0.42; 0.36 | 0.99 | 0.07 | 0.59 | 636 |
| MooseFS, metadata not synced | 1.05 | 0.05 | 0.50 | 0.96; 0.87; 0.86 | 1.01 | 0.28 | 0.12 | 321 |

## Refused

| Idea | Why |
| --- | --- |
| Reporting a created name absent if it merely ends the caller's path | A symbolic link can put the same name in the middle of the walk, which would then fail. The whole path must match the kernel's directories |
| Using the first LOOKUP for the repeated one of a `stat` | A polling loop has the same registers in each call, and no request marks the end of one |
| No FLUSH for read-only descriptors | The close of any descriptor ends the process's `fcntl` locks, and FLUSH is the only notice |
| Kernel caching of ACLs, for `ls -l` | It implies `default_permissions`, which adds a GETATTR per path component. Leases answer the second walk |
| A request loop of our own that polls | [Built later](request-loop.md), for a single caller. A leased LOOKUP takes 30 to 45 µs, and 60% of the mount's CPU for it is in `read` and `writev`. But go-fuse's only other entry point is experimental and copies each READ, and polling did [not help the wave](scheduler-overhead.md) |

The number of LOOKUPs per job is unchanged, because [no entry timeout is safe](fuse-requests.md#no-timeout-is-safe).
