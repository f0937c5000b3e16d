# The code against its libraries

## Problem

A wrong assumption about a library passes every test until a rare crash or race exposes it. A model that wrote none of
the code read `multiraft`, `storage/blockstore`, `block`, `rpc`, `bufpool`, `blockcache`, `blockclient`, `filedata` and
the I/O path of `mount` against the contracts of etcd raft 3.7.0, Pebble 2.1.7, go-fuse 2.12.1 and blake3 1.5.2. It opened
their source for ReadIndex, Pebble's `Open`, go-fuse's request path and bao; the other rows below rest on the known
contracts. The review found no path that loses saved data or returns wrong bytes without a further bug.

## Faults

| Fault | Resolution | Test |
| --- | --- | --- |
| go-fuse recovers a handler's panic and answers `EIO`. The mount assumed that a panic ends the process: it would have continued with locks held, or saved a half-edited working copy | The panic ends the mount, which leaves the previous versions intact. No such panic has been seen | `TestPanicInAHandlerIsNotRecovered` |
| A client starved of CPU hedged every call, and the test that showed it had been weakened | Fixed, and the test restored: [hedging.md](hedging.md) | `TestCongestionDoesNotMultiplyTransfers` |
| A hung disk stalled calls for 4 s | Fixed: [hedging.md](hedging.md) | `TestCallsPassTwoHungDisksBeforeTheStallDelay` |
| An `O_APPEND` save of more than 16,383 extents takes several commits | Fixed after 0.1.0: [wrong-answers.md](wrong-answers.md) | `TestF4AppendOfSeveralCommitsIsOneVersion` |

## A wrong guess

Recovery treats the database that it finds as durable, but a process can be killed between the write and the sync of
Pebble's manifest. A test of that sequence passed without a change: the state is durable when `pebble.Open` returns.
Pebble does not document this for a database without a write-ahead log, so `TestOpenMakesTheRecoveredStateDurable` stays.

## Checked without a finding

| Contract | How the code meets it |
| --- | --- |
| Raft: responses follow durability | Raft is told at once that entries are stable, but votes, vote requests and append acknowledgements, also to itself, wait for every earlier record |
| Raft: ReadIndex | A single voter answers without an entry of its own term, so a leader serves only after it has applied one |
| Raft: one configuration change at a time | The next waits until the last is applied, and the commit index of a change is logged |
| Raft: snapshots | The rest of the `Ready` waits for the ingestion. Recovery discards a log that the database has passed |
| Pebble without a write-ahead log | Each batch carries its applied index or covered size. A segment is reused or removed only after a flush. Ingestion as a flushable is off |
| Pebble: iterators and values | Every scan checks the error of `Close`, so a failed mark is never taken for a complete one. Values are copied before their closer runs |
| A failed fsync | It stops the Raft host, or seals the block segment. A start rewrites the last Raft record, and replays blocks from the disk instead of the page cache |
| Directory syncs, `O_DIRECT` | A segment's directory entry is synced before its first record. Addresses, offsets and lengths are multiples of 4 KiB |
| bao | `VerifyChunk` trusts the length in the tree and assumes aligned ranges; `block.VerifyRange` checks both |
| go-fuse buffers | Names are copies. Written data and attribute values are not referenced after the handler returns. `Done` follows the vectored write, and is skipped only for an empty reply, which borrows nothing |
| `bufpool` | Decoding copies. A quorum call waits for its attempts, and a fragment is recycled at its last reference |

## Remaining risks

- An index rebuild accepts the first copy of a block unverified. Reads, stamps and repair's confirmations verify it, but
  until one of them or the scrubber does, a torn copy counts as present.
