# Metadata speed

## Problem

The targets are 200,000 operations/s at 90% reads, and 50,000 creates/s in one directory, through the Go API on three
metadata nodes. The first version gave 94,000 to 116,000 and 34,000 to 46,000.

Rates below are from `vulcan bench metadata` on an otherwise idle 32-core AMD EPYC virtual machine that also ran the
client, three runs each. CPU times are from the shared, heavily loaded development machine, and are noisier.

## Roofline

One directory is applied by one goroutine on each replica, so 50,000 creates/s leaves 20 µs for each. A create made one
read and five writes in Pebble. The first profile showed 33 µs, half of it in that read: a search of the memtables for
an absent, random key. For the mixed load, 32 cores allow 160 µs per operation over the client and all replicas.

## Changes, and what each gained

| Change | Before | After |
| --- | --- | --- |
| Bloom filter of the names in directories that the replica saw empty | 43 to 47 µs of a follower's CPU per create | 26 to 37 µs |
| Write-through cache of entry and inode records | 117 to 143 µs of all nodes' CPU per mixed operation | 96 to 130 µs |
| Both, with the preview change below (2 s runs) | mixed 89,000 to 109,000/s; one directory 39,000 to 47,000/s | 102,000 to 115,000/s; 51,000 to 54,000/s |
| **Wrong:** 1,024 idle RPC workers instead of 128 | mixed 102,000 to 115,000/s | **56,000 to 81,000/s** |
| One channel per idle worker, latest reused first | mixed 102,000 to 115,000/s; one directory 51,000 to 54,000/s | 181,000 to 196,000/s; 58,000 to 63,000/s |
| The source's shard fills in a rename's entry | cross-shard rename p50 2.56 to 3.07 ms | 1.97 to 2.33 ms |

The filter and the cache were one commit. They are told apart by workload: random new names never hit the cache, and
lookups never use the filter. A preview no longer reads the stored result unless a transaction would follow; that was
3% of a profile and was not timed alone.

The worker mistake is the lesson. A CPU profile showed 6% in stack growth, because a Raft batch releases more handlers
than could stay idle. Raising the limit removed that cost and cut the rate by a third, with less CPU in use: all idle
workers waited in a `select` on the same two channels. The loaded development machine had no idle cores, so it could
not show a serial bottleneck. Only the regression on the idle machine pointed at the pool, which had been the largest
limit all along. The replacement changes both the waiting and the order of reuse; their shares were not separated.

Tried without gain: removing the host's shared channel from the `select` of each Raft request (184,000 to 191,000/s),
and `GOGC=800` for the client. `GOMAXPROCS=8` for every process gave 184,000 to 214,000/s with a fifth less client CPU.

## Result

Commit 28c5c80, phases of 5 s:

| Clients | Mixed, operations/s | Its p99 | One directory, creates/s | 256 directories, creates/s |
| --- | --- | --- | --- | --- |
| 4 sessions, 1,024 calls in flight (default) | 159,000, 176,000, 192,000 | 18 to 21 ms | 45,000, 56,000, 61,000 | 89,000 to 96,000 |
| `--sessions 2 --concurrency 4096` | 196,000, 209,000, 228,000 | 225 to 268 ms | 54,000, 56,000, 64,000 | 93,000 to 109,000 |

The create target is met at the median. The mixed target is met only with deep queues and a poor p99.

One call at a time, p50: stat 0.39 to 0.42 ms, rename 0.84 to 0.92, create 1.2 to 1.3, mkdir 1.2 to 1.4 (both include a
lookup of a new parent), rename across shards 1.6 to 1.7, directory rename 2.2 to 2.4, and rmdir of a directory on
another shard 2.5 (which first tries unlink).

## What remains

- The filter helps only directories that the replica saw empty, and starts over after a million names.
- Memtable inserts are half of a create's apply time. Two of the five, the directory and the slot counter, could be
  written once per batch, which needs an end-of-batch hook in the state machine interface.
- A rename across shards takes two commits in sequence, under the kernel's per-mount lock. Logging both shards' parts
  in parallel saves one: see [staged-renames.md](staged-renames.md).
