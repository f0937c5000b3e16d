# The mount's request loop, and what bounds the wave at the client

All figures are from 3 metadata, 6 storage and 8 client machines with 4 virtual AMD EPYC cores each and Linux 7.3. The network is a tunnel
that uses the same cores, with a round trip of 2 to 3 ms.

## Problem

A leased LOOKUP took 80 µs as its caller saw it, mostly for waking a thread on an idle virtual CPU, twice. In a wave, a mount's threads ran
for 3.2 s and waited in the kernel's run queue for 5.0 s, while a third of the machine was idle. An execution trace of 2 s had only 0.65 s
of delay in Go's scheduler, over all goroutines. So the wake-ups were the cost, and not the runtime.

## Options

`stat` calls per second on a leased path of 6 components, as the median of 8 machines, in a prototype:

| Callers | 1 | 3 | 16 | 1, beside 4 busy loops | 3, likewise | 16, likewise |
| --- | --: | --: | --: | --: | --: | --: |
| go-fuse's loop | 1,794 | 7,553 | 14,578 | 2,530 | 5,237 | 8,314 |
| A: the same policy, but idle workers are kept | 1,817 | 8,035 | 16,777 | 2,951 | 5,116 | 11,355 |
| One waiting reader instead of three | 1,556 | 6,732 | 8,690 | 1,722 | 5,364 | 7,360 |
| The same, and no other is woken until a handler blocks | 1,761 | 7,164 | 10,970 | 1,626 | 5,546 | 7,878 |
| B: the same, and it polls for 60 µs; a backlog adds readers | 4,747 | 7,925 | 7,965 | 2,241 | 4,249 | 5,596 |
| B with `sched_yield` between polls | 4,120 | 7,167 | 8,001 | 2,181 | 4,240 | 5,332 |

No policy wins everywhere. The loop uses B while one thread sends all requests and most polls succeed, and otherwise A. In another run:

| Callers | 1 | 3 | 16 | 1, beside 4 busy loops | 3, likewise | 16, likewise |
| --- | --: | --: | --: | --: | --: | --: |
| go-fuse's loop | 1,648 | 7,778 | 15,033 | 2,393 | 5,416 | 9,755 |
| `requestloop` | 4,219 | 8,027 | 16,510 | 2,370 | 5,015 | 10,686 |

**Costs.** A fast single caller keeps one core of the mount busy. A second caller can wait for two 1 ms timers if the first one's handler
blocks on a mutex, because only `ctx.Done` announces a wait. go-fuse's `ProtocolServer` is experimental, and the descriptor is found by reflection.

**Trap.** A `select` evaluates `ctx.Done` even if its other case is ready, so each hit in the block cache woke a reader.

## What did not help the wave

The mounts switched between the variants each second, within one wave with remote managers. Figures are jobs per second, as means of 5 to 16
intervals that vary by about 7%. Compare only within a row.

| Idea | Without | With | Verdict |
| --- | --: | --: | --- |
| Policy B for a single caller, as built | 157 | 158 | No effect, at 57.2 and 57.9 ms of the mount's CPU per job |
| The [prefetch of siblings](single-caller.md) | 154 | 158 | Within the noise |
| Policy B for all callers | 150 | 148 | Context switches per job fell from 908 to 555, but requests queue for the one reader |
| Puts and gets of at most 128 KiB on connections without large ones | 165 | 168 | Their mean latency did not fall |
| The client sends one copy of each block over 128 KiB | 150 | 161 | The upper bound of forwarding between storage nodes. Not built: the client could no longer check and hedge each copy |
| A small put in parallel with its commit | 150 | 156 | The upper bound, without safety. Not built: a reader of such a version would need a recovery protocol that fences puts |
| Nice -10; a time slice of 100 µs; `SCHED_BATCH`; a timer slack of 5 ms | 156 | 146 to 168 | Within the noise, and the wait in the run queue remained |

Three alternating pairs of whole waves gave 627, 491 and 542 thousand jobs an hour mid-run with go-fuse's loop, and 570, 570 and 534 with ours.

The wrong guess was that one delay inside the mount made a mutation take 10 ms under load against 6 alone. The profile of the whole machine is
flat: the mount 26%, the benchmark 18%, the tunnel about 20%. No function of the mount has more than 1.1%.

## On one machine of 32 cores

The wave with 4 mounts and jobs that are not root leaves 38% of an otherwise idle virtual machine (Linux 6.18) idle. A `stat` of 8 leased components
takes 2.6 ms, and a job spends 33 ms in the handlers of its 462 LOOKUPs, but about 150 ms waiting for them. `perf` has 18% of the busy time where a wake-up interrupts
another CPU, and 7% in context switches. The guess was that requests queue because blocked handlers leave one reader.

The mounts switched between the variants every 0.5 s in six waves at scale 0.5. Rates are medians of 12 to 17 intervals with a standard deviation of
about 17, so a difference under 8 is noise. The reader counts are the minimum before a request, the minimum before a handler blocks, and the maximum.

| Variant | Jobs/s | CPU per job, ms | Of that, the mounts |
| --- | --: | --: | --: |
| Readers 1, 1, 3, as before | 167 | 121 | 59 |
| The same, with a timer slack of 20 µs | 166 | 126 | 60 |
| The same, and `systemcall.Wait` yields four times before it sleeps | 158 | 123 | 59 |
| The same, and a worker yields to the reader that it has woken | 161 | 125 | 59 |
| The same, with 6 processors instead of 10 | 165 | 115 | 56 |
| Readers 1, 3, 4; 2, 2, 3; 3, 3, 4 | 164; 164; 167 | 125; 121; 124 | 60; 60; 61 |
| Readers 1, 1, 8; 4, 6, 8 | 164; 154 | 125; 141 | 63; 72 |
| Readers 0, 3, 3: only a handler that blocks is replaced | 163 | 126 | 62 |
| **Readers 2, 3, 4**, with that slack; with those yields | 179; 175 | 127; 117 | 62; 58 |
| Readers 2, 3, 4, and each polls for 100 µs before it reads | 166 | 125 | 65 |
| An unsafe bound: the kernel caches leased directories for 100 ms | 233 | 93 | 41 |

So the guess explains about 6% at most. A request costs about 0.3 ms whatever the readers do, and only [fewer requests](fuse-requests.md#entries-behind-an-uncached-lookup) remove that.

In the polling variant, readers that lost a race still slept in the kernel, which wakes one under the queue's lock for each request. A variant in which all readers poll in turn and none sleeps was
written but not measured on a quiet machine. On 5 busy cores it cost 4 to 9 ms more per job, and gained nothing. Fewer processors save 5% of the CPU time, but a mount needs them all for a stream, and
`processors.AdaptCount` would wake every idle mount 20 times a second.

FUSE over io_uring has a queue for each CPU, and would spare those wake-ups. It needs the module parameter `fuse.enable_uring`, which is off by default and which we could not set, so it is neither built nor measured.

### A single caller that computes

A warm import of 9 Python packages, in ms, as medians of 5 in each of six runs:

| tmpfs | Sealed, polling for 60 µs | For 310 µs | For 1 ms | Unsealed, 60 µs | 1 ms |
| --- | --- | --- | --- | --- | --- |
| 161, 122, 124, 177, 120, 141 | 349, 255, 321, 330, 260, 313 | 296, 253, 229, 259, 211, 264 | 298, 205, 226, 267, 206, 237 | 501, 333, 457, 430, 358, 410 | 395, 314, 357, 386, 326, 381 |

On 5 cores of a machine with a load average above 100, the longest poll raised the sealed import from 198 to 233 ms. So the loop polls beyond 60 µs only while the machine has fewer
runnable threads than the mount has CPUs. A sealed import still takes 1.7 times as long as a local one, because the caller must be woken for each of about 830 requests.

## Faults found by reading `fs/fuse`

**INTERRUPT of a READ.** READ bypasses `ProtocolServer`, which therefore answered its INTERRUPT with `EAGAIN`. The kernel then queues the
INTERRUPT again, ahead of all other requests. One signal during a blocked read raised the mount's write calls from 20 to 243,753 a second.
The dispatcher now knows the READs in progress: 21 a second. The first test passed without the fix, because it read the start of the file, which was cached after the open.

**A killed mount that never exits.** A notification sleeps uninterruptibly on a page that an unanswered request has locked. Its thread keeps
`/dev/fuse` open, so nothing fails that request. With paused storage nodes and a mapped file it happened in both runs; with appenders and readers on a healthy cluster, in 0 of 30 kills.

| Option | Verdict |
| --- | --- |
| Notify through a cloned device in another process | Not built. While any clone is open, requests that were not read yet stay queued |
| The successor aborts the connection | Not built. It cannot start before the old process has exited |
| A child with a parent-death signal writes to fusectl's `abort` | Chosen. A pipe cannot be the trigger, because the blocked thread keeps it open too. A kill of the whole cgroup defeats it |

## Checks for killed callers

Each blocked request read `/proc` every 250 ms. With 3,000 of them that took 61% of the mount's CPU time.

| Option | Verdict |
| --- | --- |
| At most 128 checks per 250 ms | Not enough alone: a kill takes up to 6 s at 3,000 requests |
| Check only after an INTERRUPT | Not enough alone: the kernel sends one per request, which a handled signal can use up, and none for asynchronous requests |
| Both: an INTERRUPT exempts the next check from the limit | Chosen. Each blocked request still wakes every 250 ms, for a map lookup. That cost was not measured |
