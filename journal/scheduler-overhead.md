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
