# Planned restarts, and what a new leader waits for

## Problem

With over 256 clients per shard, a rolling restart of the metadata nodes stalled saves for 7.5 s, like a crash. `SIGTERM` closed the node
without a transfer. A new leader waited 7 s before it changed any inode that had been unchanged for a minute. A recall of a key with over
32 holders waited for every client of the shard.

## Decisions

| Option | Verdict |
| --- | --- |
| Send the lease table to the successor | Not built: up to 80 MiB per shard, and a second path by which leases come to exist |
| Only end the long leases before a transfer | Changes still wait 1 s. The return of leaderships measured 0.95 and 1.01 s |
| **Then shorten the other leases to 250 ms, and log that duration** | Chosen. The same return measured 0.27 s for saves. It uses an existing log entry |
| **Log the hashes of the stable keys that have records** | Chosen. A stable inode gets short leases for up to 1 s, until its hash is logged |
| A bitmap of 8 KiB instead of hashes | Rejected by calculation: with 200 inodes, about one in seven failovers of this load would meet a false positive |
| **A bitmap of holders for each broadcast key** | Chosen. A registration number modulo 16,384 selects the bit, so no bit is ever allocated or freed |
| Long leases of 3 s, for a failed actual holder | Not built: over twice the renewals. That change still waits 7 s |

## Measurements

3 metadata nodes, 12 shards on tmpfs, 300 Go clients, 900 stats and 20 saves a second into directories older than a minute. The runs
alternated, on 2 to 6 cores of a shared machine. Each row depends on the one mechanism that it names. All precede the correction below.

| Longest call, s | Before | After | Mechanism |
| --- | --- | --- | --- |
| Rolling restart | 7.5, 7.6, 7.6 | 0.25, 0.34, 1.36 | Handover |
| The same with 600 clients that save into leased directories | 7.9 | 1.23 | Handover |
| The control leader's node is killed | 6.9, 7.3, 7.7 | 1.1, 1.3, 1.1 | Filter |
| It is paused | 7.6, 7.9, 7.5 | 1.8, 1.6, 1.8 | Filter |
| It is cut off | 7.5, 7.7, 7.8 | 1.6, 1.6, 1.6 | Filter |
| A popular file is saved after 10 clients without its lease were killed | 7.0, 6.7, 6.8 | 1.0, 1.1, 1.0 | Bitmap |

The run of 1.36 s had a load average of about 45. A first run took 5.5 s (10.2 s before), while its 3 cores also ran a second cluster and
the simulator. Runs at a load average of 100, one of them with 1,200 clients, were abandoned: calls took over a minute before any fault.
The remaining second of the last row is probably the query of possible readers, which still goes to all holders.

On an idle machine, with the final code, three runs gave 0.58, 0.59 and 0.96 s for the restart, 1.1, 1.1 and 1.3 s for the kill, 2.0, 1.7 and 1.5 s for the pause,
and 2.0, 2.0 and 1.6 s for the cut. The popular file took 10 to 24 ms, and 5.5 s if the killed clients had leased it. At a load average of 150 to 230, the same
script measured 6.5 s for the restart and 7.9 s for the pause, and 11 s between the faults.

## Costs

A stop takes 9 to 11 s with long leases. The filter adds up to 64 KiB to a shard's record, logged once a second while it changes. It keeps
an inode until a recall or eviction, so a scan of 16,384 old inodes on a shard disables it, usually for the rest of the term.

| 2,540 cold clients resolve a software tree older than a minute | Before | After |
| --- | --- | --- |
| Longest `stat`, s | 16.1, 13.6, 8.5 | 47.1, 13.9, 11.4 |
| Lookups per client | 17, 17, 22 | 24, 20, 21 |
| Leader's CPU per client, ms | 4.9, 5.0, 4.0 | 8.6, 5.4, 4.9 |

The first pair ran at a load average of about 60.

## What the first version got wrong

- A stopping node exited at once if the previous node of the restart did not respond yet. The fault `rolling-restart` showed a call of
  1.4 s. With a wait of up to 3 s for that voter, it showed 0.3 s.
- A mount checks the leases of its open files every 250 ms, so a lease of 250 ms lapses. An append then returned before an open reader had
  the new size: seed 1511 of the scenario `readers`, one in 2,000. A commit now waits for such a reader as if its lease had the full duration.
  The successor gives readers 350 ms more to return, so a save that extends a file waits up to 0.6 s.
- A review by a second model found that a successor of an earlier release lacks those 350 ms. Leases are therefore shortened only from
  format 6, and a change waits the full second during a rolling upgrade. The clients' lease code is the same since 0.5.0: it takes each
  duration from the reply, and never shortens an expiry. A successor logs the full duration before its first grant, so its death is safe.

## Planted bugs

The scenario `leases` now includes planned restarts. In up to 400 seeds it found each of these:

| Removed rule | First failing seed |
| --- | --: |
| The wait before the shorter duration is logged | 17 |
| Grants are shortened | 28 |
| The full duration is logged before it is granted again | 64 |
| A grant checks the filter; a revalidation does | 97; 39 |
| The filter keeps the keys that have records | 31 |
| The bitmap has the listed holders; the later ones | 1; 1 |

## Long leases of 4 s

A change of a popular inode still waited 7 s after a failure ([K147](bugs/K147.md)). The wave makes no such change: with 12 metadata nodes and long leases
forced on, its longest call was 0.4 and 1.1 s after a metadata node and two storage nodes were killed, and 1.4 s twice after they were paused. The second figure of each is for the control leader.

| Option | Verdict |
| --- | --- |
| Log the holders, and end the wait when all have reached the new leader | Not built: it changes a stored format, and one dead holder still costs the full duration |
| Let the control leader ask all sessions to drop the old leases | Not built: the same for a dead holder, and nothing ties a holder to a live session |
| Count the wait from the last message of the old leader | Unsafe: another majority, or a client, may have confirmed its term later |
| **4 s, and the same 1.3 s for the extension** | Chosen. Overload still lengthens all leases, to up to 6 s |

`TestHotSpots` with 2,540 clients, 6 nodes, 120 shards and 25,400 operations a second for 14 s, in three alternating runs on an idle 32-core machine:

| | 7 s | 4 s |
| --- | --- | --- |
| A popular change while its leader is paused, s | Not reached; 7.6; 7.6 | 4.8; 4.8; 4.6 |
| After the crash of a holder, s | 6.9; 7.0; 7.0 | 4.0; 4.0; 4.0 |
| Batches per operation | 0.010; 0.018; 0.021 | 0.039; 0.036; 0.038 |
| Direct extensions per operation | 0.055; 0.129; 0.051 | 0.061; 0.184; 0.152 |
| Metadata CPU per operation, µs | 515; 341; 328 | 329; 354; 339 |
| p99, ms | 25,927; 207; 377 | 272; 585; 336 |

The first run with 7 s collapsed while the host withheld CPU time, and reached its time limit. The cause was not examined. A higher load was not compared.
