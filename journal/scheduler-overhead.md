# Scheduler overhead

## Problem

`perf record -g` over all 17 processes of a wave at scale 1 put 34% of their CPU in context switches and wake-ups
(`finish_task_switch`, `_raw_spin_unlock_irqrestore`), against 7% for TLS and hashing together. The guess was FUSE, but its reader
had only 3.3%. The largest caller, with 10.7%, was the Go runtime's monitor thread, `sysmon`. It sleeps 20 µs at a time while it
keeps finding goroutines in system calls, and in a virtual machine each sleep programs a timer through the hypervisor. Threads
that were woken to look for work and found none had about 6%.

## Options

CPU seconds of all nodes and mounts for a wave at scale 0.3, set-up included; two rounds in this order, on a 32-core virtual machine
that other work kept 70 to 90% busy.

| Timer slack | GOMAXPROCS | Round 1 | Round 2 |
| --- | --- | --- | --- |
| 50 µs (Linux's default) | 32 | 106.1 | 97.2 |
| 500 µs | 32 | 91.8 | 87.2 |
| 50 µs | 6 | 87.1 | 96.4 |
| 500 µs | 6 | 76.8 | 89.8 |

The slack saved 7 to 14% in each of the four pairs. Fewer processors saved 16 to 18% in one round and nothing in the other; on an
otherwise idle machine, three runs each, they saved 7%. The rates of these runs varied too much to quote.

The risk of the slack is that `sysmon` takes longer to take a processor away from a blocked system call. With one call in flight per
mount and GOMAXPROCS 2, the median `stat` took 0.86 and 1.25 ms before, and 0.83 and 1.03 ms after, on the same busy machine.

## Choice

Every node sets a slack of 500 µs and executes itself again, because `sysmon` starts before `main` and can only inherit it.
`syscall.AllThreadsSyscall` would avoid the exec, but it fails in a binary that links cgo, which `go install` builds by default.
`vulcan cluster up` also gives each node a share of the cores; a node that has its machine to itself keeps them all.

## FUSE readers that hold processors

go-fuse lets GOMAXPROCS + 1 goroutines, at most 17, block on `/dev/fuse`. Each keeps its processor until `sysmon` takes it, so on a mount
with few processors nothing polls the network meanwhile. The evidence was that GOMAXPROCS 3 on all nodes gave 536 and 540 thousand jobs an
hour, the share of `cluster up` (5 for a mount) 665 and 647, and 16 gave 668 and 688 with 12% more CPU in the mounts (release 0.1.0, 1,500 jobs).

The mount now has three waiting readers and three more processors. An idle machine, alternating runs, 6ae32d0 against e63309f without
early reads; the host was short of CPU in the first round:

| | Before | After |
| --- | --- | --- |
| Wave, thousand jobs per hour | 484; 527; 564 | 598; 589; 599 |
| Mount CPU with set-up, s | 180; 124; 122 | 128; 119; 119 |
| `ops` `stat` per second | 29,842; 30,317; 29,284 | 31,568; 34,799; 34,674 |
| `ops` `open` per second | 23,547; 22,792; 23,308 | 29,354; 31,386; 32,691 |

Context switches in the mounts fell from about 1,000 to 850 per job. Readers beyond three exit and are started again: ending goroutines,
starting them and growing their stacks is 8% of a mount's samples. [Our own loop](request-loop.md) now keeps them.

## What did not help

| Option | Outcome |
| --- | --- |
| An event loop: one reader that answers leased LOOKUPs itself and hands the rest to workers (commit d72b9ac) | Thousand jobs an hour in the one round with a quiet host, all under `SCHED_BATCH`: 653 on the runtime's poller, 668 with 3 processors, 661 with 80 µs of spinning after a directory, 637 with a blocking read, against 689 for go-fuse with three readers. Switches fell by up to 45%, but CPU by 8% at best: the caller still sleeps for each request. It also needs our own mount and READ code |
| `SCHED_BATCH` for all nodes | 712 and 702 against 665 and 647, with 7% less CPU in the mounts. But beside one busy loop per core, `stat` fell from 1,555 and 971 per second to 180 and 183, because a woken node waits for the end of a time slice. Real jobs compute, so it was dropped |
| Seven waiting readers instead of three, so that fewer exit | 5 to 8% more CPU and 22% more switches in the mounts, in each of three pairs on a busy machine |
| Pinning each node to a few cores | 709 and 665 against 665 and 647. Not kept: a lone stream would lose the other cores |
| The large timer slack for `sysmon` only | The guess was that the 3 µs sleep of a thread that steals work had become 500 µs. No gain: 666 and 612 |
| All nodes in one session, and so in one scheduling group | 633 in the round above, with 12% more CPU in the mounts |

## A longer slack for the monitor thread

Mounts give `sysmon` alone a slack of 5 ms, which matters when they are lightly loaded ([scale.md](scale.md), item 14). Under full load it
changes nothing. A wave of 1,500 jobs and `bench ops` on an idle 32-core machine, three alternating rounds after two with a busy host:

| Build | Jobs/s | CPU of the machine, s | `stat`/s, thousands |
| --- | --- | --- | --- |
| 0.2.0 | 196, 200, 192 | 212, 210, 212 | 36.4, 35.9, 36.7 |
| 15b07aa | 197, 194, 197 | 212, 208, 209 | 35.9, 35.0, 36.2 |
| The same without that slack | 194, 201, 201 | 214, 202, 206 | 36.5, 35.8, 34.6 |
| The same with that slack in all nodes | 196, 202, 207 | 201, 199, 199 | 35.4, 36.2, 38.1 |

The last row saves 4% of the CPU, and was not kept. Storage and metadata nodes have no spare processors, so on a small machine two
fsyncs could hold them all until the monitor wakes. That cost was not measured.

## The slack becomes a setting

Release 0.4.0 has neither the re-execution nor the monitor thread's own slack. The systemd units, `mount.vulcan` and
`vulcan cluster up` set 500 µs, and the node inherits it. A node that is started in another way has Linux's 50 µs.

Three alternating runs on a 32-core AMD EPYC virtual machine, with `cluster up --mounts 4`:

| | Re-execution, and 5 ms for the monitor | Inherited 500 µs |
| --- | --- | --- |
| Wave of 400 jobs at scale 0.1, thousand jobs per hour | 560, 294, 533 | 604, 553, 480 |
| CPU of the mounts, with start-up and set-up, s | 35.7, 30.4, 29.2 | 29.7, 29.8, 34.0 |
| Wave of 100 jobs at scale 0.05, one at a time per mount, thousand jobs per hour | 97, 84, 92 | 98, 92, 92 |
| CPU of the mounts, with set-up, s | 8.1, 8.6, 8.6 | 8.4, 9.1, 9.1 |
| CPU of the mounts for 200 lookups each, 20 ms apart, s | 0.36, 0.37, 0.37 | 0.55, 0.61, 0.63 |

The rates do not differ beyond their ranges. The monitor's slack still saved 5% of a lightly loaded mount's CPU, and 0.3 ms
per isolated request. That did not justify code that identifies a runtime thread by its age and resets the threads that
inherit from it. The run with many nodes of [scale.md](scale.md), where it saved 12%, was not repeated.

## Twenty lightly loaded mounts on four cores

With one job at a time and a round trip of 2 ms, `perf` had 16% of the mounts' samples in `sysmon`, which Go's own profiles do not show. A reader that waits for a request keeps its processor
for up to 10 ms, and `sysmon` sleeps deeply only while all processors are idle. A job that waits for the network every few milliseconds therefore keeps it polling.

| Change | Its own gain |
| --- | --- |
| A waiting reader releases its processor, through the runtime's `entersyscallblock` | Mounts with and without it in the same wave, on an overloaded machine: 95 against 120 ms and 102 against 125 ms per job, and 2,500 against 3,200 and 2,700 against 3,800 context switches |
| It keeps the processor above 4,000 requests a second, and after a successful poll | Without this, `ls -l` and warm imports of a single caller took up to a tenth longer |
| Periodic tasks wake together, and share one reading of the memory limit | An idle mount, with the first change and against the start of 0.6.1: 4.9, 4.3 and 4.8 ms a second instead of 6.7, 6.3 and 6.7, and 107 to 125 switches instead of 167 to 188. Most of these mounts were full observers |

All three together, on a quiet machine, in three alternating runs of 300 jobs with a round trip of 6 ms. CPU time includes the set-up.

| | Before | After | Also: no polling after a miss on a busy machine |
| --- | --- | --- | --- |
| The mounts' CPU time per job, ms | 146, 122, 134 | 116, 121, 127 | 107, 116, 119 |
| Context switches per job | 4,037, 3,852, 3,926 | 3,052, 3,080, 3,062 | 2,949, 2,978, 2,999 |
| Median job, ms | 889, 815, 831 | 819, 823, 852 | 811, 819, 836 |
| A single caller's `ls -l`, ms | 271, 311, 292 | 283, 292, 278 | |
| Its warm import, ms | 346, 373, 484 | 391, 420, 394 | |

The gain goes by time, not by work. With jobs of 0.55 s that saturated the cores, the first and third change gained nothing: 142, 113 and 115 ms before, and 113, 112 and 116 after.

The last column was not kept: on two cores a computing caller and its poller already count as a busy machine, so that caller would lose its polls. One or two processors instead of four
gave 88 and 97 ms against 111 in one wave, but a stream needs them all. Only metadata nodes use `processors.AdaptCount`, so it costs mounts and storage nodes nothing.
