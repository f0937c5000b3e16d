# A mount's memory budget

## Problem

In a cgroup of 1 GiB, a mount was OOM-killed when 256 threads wrote 1 MiB calls while one of three storage nodes paused for 5 s.
The cache (256 MiB), the write buffers (256 MiB) and the heap headroom (224 MiB) each had a bound, but their sum had none. Nothing
counted the FUSE requests: go-fuse holds an input buffer of the largest request size, 1 MiB, for each blocked WRITE of any size.

## Options

| Option | Outcome |
| --- | --- |
| A soft limit for the Go runtime | Kept, at 13/16 of the limit. It removes only the headroom, because the buffers are live |
| Scale the cache and the write buffers | Kept, at 3/8 together |
| Let request buffers displace the cache | Kept. It is the only relief if the limit is set after the mount has started |
| Smaller requests | Kept. A blocked writer costs 128 KiB at 1 GiB, and the rest of its call stays in its own memory |
| Stop reading requests at a bound | Kept as the last resort, at 3/8 |
| Answer a blocked WRITE with a short count | Not built: the program would see it |

The first design stopped reading at 255 requests of 1 MiB, and the second at 1,024 smaller ones. The kernel has one queue, so at the
bound every call waits, also on healthy files. Worse, a WRITE can wait for the kernel to drop a page whose READ is still queued. If
all admitted WRITEs wait behind that one, as appenders to one file that is being read can, the mount deadlocks. Raising the bound to
3,072 requests did not remove that: 3,200 appends to 400 files, queued ahead of the files' READs, deadlocked the mount at the first
attempt (`TestAppendsBeyondTheMemoryBudgetDoNotDeadlock`, aborted after 60 s; it now takes 8 s).

| Option | Outcome |
| --- | --- |
| No bound | Not built: it replaces the deadlock with the OOM killer |
| Near the bound, answer a WRITE before its invalidation | Not built: `sendfile` would miss an acknowledged append, and other requests also wait for pages |
| Reserve slots for READs | Impossible: any number of WRITEs can be ahead of the READ |
| Admit more while a notification is 100 ms old and its node has no READ in progress | Chosen. The request loop blocks in the allocator of its input buffers |

While the exception applies, each further queued WRITE costs one buffer beyond the budget.

## Results

Single runs on a shared machine. Each thread reads, writes, and writes during the pause.

| Limit | Threads | Limit set | Peak resident size, MiB |
| --- | --: | --- | --- |
| 1 GiB, without the budget | 256 | After the start | Killed; 230 threads failed |
| 1 GiB | 256; 512 | After the start | 858; 860 |
| 1 GiB | 4,000 | Before the start | 853 |
| 384 MiB | 512 | Before the start | 338 |

A limit that is set after the start cannot shrink requests, so by arithmetic about 700 blocked writers still exceed 1 GiB.
The cost of smaller requests to a writer of 1 MiB calls was not measured.
