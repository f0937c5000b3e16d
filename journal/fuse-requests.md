# FUSE requests per call, and kernel caching of directories

**Problem.** With entry timeouts of 0, a wave of 600 jobs sent 411,482 FUSE requests. 325,532 were
LOOKUPs, and about 250,000 of those were for directories that a lease answered. Each cost about 42 µs
in the mount and 20 µs in the caller.

## Requests per call

| Call | Requests | Round trips to a shard |
| --- | --- | --- |
| `stat` of a file or an absent name | LOOKUP | 1 |
| `stat` of a directory | GETATTR | 1 |
| `open`, `read`, `close` | LOOKUP, OPEN, READ unless cached, RELEASE in the background | 1 |
| Create, `write`, `close` | LOOKUP, CREATE, WRITE, FLUSH, RELEASE | 3 |
| `unlink`, `mkdir` | LOOKUP and the mutation | 2 |
| `rename` | 2 LOOKUPs, RENAME | 3 |

Each directory of the path that the kernel has not cached adds a LOOKUP, and a round trip only if it
has no lease. The remaining LOOKUPs cannot go: N2 needs one per `stat` and `open`, and a LOOKUP does
not say that a mutation follows.

- **No `default_permissions`.** A `stat` five directories deep takes 1.02 requests and 1 RPC. With
  `kernel_permissions` it takes 7.15 requests and 7 RPCs, because the kernel asks for the attributes of
  every directory, which must be linearizable. The switch exists because only the kernel can enforce
  the mode of a FIFO, which is all that pjdfstest finds without it.
- **No READDIRPLUS.** It saves requests only if `stat` may use the listed attributes, which N2
  forbids. It was not built or measured. `ls -l` costs one round trip per entry.

## Kernel caching of directory entries

| Option | Outcome |
| --- | --- |
| A fixed 500 ms timeout | Upper bound, and stale. LOOKUPs 325,532 to 72,216; mount CPU 62.8 to 52.2 s, system time of the benchmark 15.3 to 9.9 s (one run each, busy machine). |
| An entry notification before a recall is acknowledged | Not built. It waits for the parent's lock, which a rename on this mount holds while it recalls the other mount's lease. go-fuse sends only the variant that unhashes the dentry, which breaks `getcwd` and detaches mounts even if the rename then fails. |
| No recall; check the ancestors at each request and answer ESTALE | Not built as the main mechanism. `O_PATH` and `readlink` send no request, and a process whose working directory was moved looks the same as a stale walk. |
| **A timeout is a sublease, and a recall waits for its expiry** | Built (`internal/fsclient/fuse/entrycache`). The ancestor check remains for timeouts that a pause stretches. |

The timeout is an eighth of the time for which the entry has been in constant use, from 10 to 250 ms,
after 16 lookups. A job's short-lived directories get little or none, so their removal rarely waits.
The mount's own rename, which holds the kernel's rename lock, does not wait: it answers ESTALE once,
and the repeated LOOKUP ends the timeout.

Wave at scale 1, 3 metadata nodes, 6 storage nodes, 8 mounts, on an otherwise idle 32-core machine,
alternating runs. The commit also sends a rename's source entry as a hint, which was not measured apart.

| | Jobs per hour | CPU of all processes, with set-up | Mount CPU |
| --- | --- | --- | --- |
| Before (359253c) | 360,697; 397,409; 534,390 | 582; 493; 447 s | 243; 195; 178 s |
| After (0434e39) | 517,170; 460,828; 529,845 | 418; 425; 401 s | 158; 158; 150 s |

The CPU gain of 15% is clear. The rates overlap: the best run before is as fast as the best after.
LOOKUPs per job, with set-up, fell from about 540 to about 165.

**Costs.** A rename, `rmdir` or `chmod` of a directory that another mount uses constantly waits up to
250 ms. One case is not closed: if the daemon or the machine is suspended past its lease between
granting a timeout and the timeout's end, and the directory is moved meanwhile, then for up to 250 ms
the calls that send no request (`O_PATH`, `readlink`) still find the old name. That is a wrong
answer, however rare, so the cache is off by default and `mount.entry_cache` turns it on.

**Failure.** The first version gave stale paths with no fault at all, which the fault harness found
within minutes. A subdirectory on another shard can have a lease on its mode while its entry has none,
and the mount took the one for the other. The POSIX tests had missed it.

## No timeout is safe

On an idle machine the cache raised a wave of 1,500 jobs from 665 and 647 to 752 and 731 thousand jobs an hour (release 0.1.0; a third
pair ran on a starved host). That was reason to look for a design that is never stale. There is none. `fuse_dentry_revalidate` accepts a
dentry without a request until its timeout, which `fuse_change_entry_timeout` starts when the caller processes the reply and counts in
ticks that stop during a suspend. `O_PATH`, `readlink` and a walk that leaves through `..` then send nothing. Whatever the daemon checks
last, a pause can follow the check.

| Idea | Why it fails |
| --- | --- |
| `FUSE_NOTIFY_INC_EPOCH` | It voids a reply in flight, which is what is needed, but a paused daemon cannot send it. It also unhashes every dentry, which detaches mounts |
| An expire-only notification after a late reply | It shortens the window to microseconds, but the woken caller runs first |
| Let the kernel drop a late reply: a timer that kills a helper process, or an `io_uring` timeout | It covers a paused daemon, but not a machine that pauses between the reply and its processing |
| Never cache the root's entries, and hold those LOOKUPs while a grant is overdue | Safe for every walk from the root, and working directories and open directories are visible to the mount too. But a walk can start at an `O_PATH` descriptor or a bind mount, which are made without a request. It also gives back one LOOKUP per call |
| Two timers that are never renewed together: the entry's, and the parent's attributes under `default_permissions` | Cached attributes make `stat` of a directory stale, and a suspend stops both |
| A directory's change waits for the holder without a limit | One lost machine blocks it for ever |

[Sealed trees](sealed-trees.md) have since replaced that cache.

### Entries behind an uncached LOOKUP

Caching leased directories without any safety raises the wave's rate [1.4 times](request-loop.md#on-one-machine-of-32-cores), and saves 23% of the machine's CPU time. So we looked again
for a design that is never stale and does not inspect callers. Each cached entry needs either a timer, which a pause stretches, or a request of the same walk that checks it.

- **A later request** does not exist for `O_PATH`, for a walk that leaves through `..` or a mount point, or for an error such as `EISDIR`.
- **An earlier request** does not exist for a walk that starts at the cached entry's parent P. The mount would have to cache nothing in P while anyone holds P.
  But `open(P, O_PATH)` followed by `fstatat(descriptor, "C")` sends the same requests as `stat("P/C")`, so only an inspection of the first call shows that reference.
- **An invalidation before the lease is returned** covers a mount that runs. A paused mount sends none, and its lease expires all the same.

## What bounded the wave at 0.1.0

[roofline.md](roofline.md) has the full account. Mean latency seen by the mounts at 7bb7c9e, three runs on the same machine:

| Call | Count | Mean |
| --- | --- | --- |
| Metadata read | 180,000 | 2.7 to 3.0 ms |
| Mutation | 67,000 | 9.7 to 10.5 ms |
| Put | 21,000 | 20 to 23 ms |
| RENAME | 3,501 | 18 to 21 ms |

Mutations and puts both wait for fsyncs on the one disk that all nine nodes share. A rename and its two
lookups keep each mount's rename lock about 75% busy, so the latency of a cross-shard transaction is
the next limit. `GOMAXPROCS=6` for every node cut total CPU by 7% (median 430 to 399 s). The mount does
not set it, because a mount that has a machine to itself needs the cores for hashing and TLS.

Cold random 64 KiB reads fetch 1.06 times their bytes by `pread`, but 4.1 times by `mmap` with the
kernel's default read-ahead of 128 KiB, which reads around each fault and then once more ahead.

One read-ahead setting serves both streams and page faults, and a stream wants more. Pushing a
stream's pages ahead with store notifications would separate the two. It was not built: such a
notification waits for pages that a READ has locked, and a daemon that is killed during that wait cannot
exit. The invalidations of a growing or locked file have the same window, but they are rare.
