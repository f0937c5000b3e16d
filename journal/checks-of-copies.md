# Checks and stamps beside slow storage nodes

## Problem

At full size the longest closes took 18 to 25 s (K135). A save needs a fresh answer from three holders of each earlier block, because a silent node may have lost
its disk. A node that had accepted the put and then became slow was waited for at every step:

| Step | Wait |
| --- | --- |
| The check of copies | 2 s |
| A stamp of each unconfirmed block, 16 at a time | 1.1 to 4 s, and then it abandoned the slow call |
| A get of the block, although the cache had it, and a put of all three copies | Each could meet that node again |
| Up to three more rounds after the commit, because the previous one had taken over a second | All of the above |

## Design

The check restores copies itself. It asks the other candidates after 100 ms, which also shows which of them respond. Once a holder is late, it puts only the missing
copies there, from the cache or from a holder that has answered. The late call stays in flight, and its answer cancels the remaining transfers.

| Option | Verdict |
| --- | --- |
| Trust the put's acknowledgement while its node is not down | Rejected: a slow machine and one without power are equally silent (core-6) |
| Keep the steps, and let the stamp skip the node that failed the check | Not built: it keeps the 2 s, the reread of two copies and the put of three |
| Give up on the late node, as the check's timeout did | Rejected: a pause of 3 s in a cluster of six nodes would copy half of a file of any size |
| A fixed delay before a restoration | Rejected: a uniformly slow cluster would get further puts. Late means four times the median answer of the same check |
| Let a stamp put the block wherever a candidate lacks it | Not built: a clone during a rebalancing would move data, and coded blocks would triple |
| **Race the late node with a put of the missing copies. A late stamp runs the same check and moves to the nodes that it confirms** | Chosen |

The client remembers the nodes of up to 14,000 blocks whose puts bypassed an owner, so a check does not ask that owner first. Checks and stamps use the put's idle connection
instead of dialling one for small calls. Neither gain was measured by itself.

## Measured

One machine of 32 cores with a load average of 100 to 240 from other work, so the times are upper bounds. 24 of 60 storage nodes are stopped for 3 to 4.5 s and run for 2 s, in turn.
16 mounts make 96 saves of 256 blocks. The last two rows alternated, and the last also has the other commits of that half hour.

| Close | Median, s | Longest, s |
| --- | --- | --- |
| 360a2caf, one run | 4.0 | 24.3 |
| Only this check, one run | 2.1 | 7.3 |
| Only [the puts' avoidance of slow machines](hedging.md) (224f4b6d) | 1.2, 1.0, 4.4 | 16.7, 14.8, 20.2 |
| Both | 0.0, 0.4, 0.3 | 0.5, 3.4, 4.1 |

A traced run with both, in which a save without any fault took 2.6 s, had a median of 0.4 s and a longest close of 5.8 s. Its slowest saves spent 1 to 4 s in their own puts.

**Wrong guess: that the same check would suffice for clones.** Each stamp still waited 300 ms for a machine that the previous one had found slow, 16 at a time. A restoration now marks the
machine as slow. A stamp or check that meets such a machine asks all candidates first, and waits 50 ms.

| 24 copies by `copy_file_range` under the same fault, one run each | Median, s | Longest, s |
| --- | --: | --: |
| 360a2caf | 35.1 | 53.9 |
| With the check | 8.9 | 17.0 |
| And with that memory, at half the load average | 1.4 | 4.3 |

What remains is gets of over a second, probably of uncached blocks whose three holders are all stopped. Only the end of a pause helps those.

In one wave at full size (f428038f), which had many other changes too, the longest `close` took 4.3 s against 18 to 25 s. 617,000 commits, set-up included, restored 1,608 blocks and made no stamp.

## Cost

A holder that is 200 ms late causes a fourth copy, which repair deletes later. A check has up to 64 MiB in flight outside the write buffer, as the stamps had.
A slow domain among only three can take no copy elsewhere, so a save still waits for it unless it fails probes. Coded blocks keep the old path.

## The other round trips of the data path

A wave of 96 jobs on 4 mounts was traced behind a round trip of 10 ms. **It has no put, check or get to remove.** A small save is one put and one commit, 12 and 23 ms. There were 0.26 check calls
per job, no stamp and no reservation, and the inspected part of the trace had no get of a mount's own writes. Of 15.7 gets per job, with the manager's, 2.0 were ranges of references, and most others were whole small files.

| Idea | Outcome |
| --- | --- |
| Trims and compactions of four chunks at a time, beside the save's own puts | **Built.** They ran in turn, each with a get and a put, before the first put of the save. The wave has none |
| Start a small file's put before `close` | Not built: the bytes are final only at the close, which follows the last write within a millisecond or so |
| Check old blocks beside the last put | Not built: one round trip, only for a file that was written for over a second |
| Fetch a whole block after several misses of its ranges | Not built: at most 2 gets per job. At full size a hot reference is fetched whole already, and a read of one was the longest call |
| The commit beside the put | Refused [before](small-files.md#not-built) |

Round trip of 20 ms, four cores, three alternating runs, ms:

| `fsync` | In turn | Concurrent |
| --- | --- | --- |
| After holes in 8 blocks and an append: median of 5 | 489, 518, 508 | 213, 218, 214 |
| After 40 random page writes to 4 chunks: mean of 64 | 117, 124, 125 | 112, 111, 115 |
| The longest of those, which compacts | 678, 682, 798 | 749, 637, 690 |

The longest compaction did not improve. It moves 16 MiB, so the emulated link's bandwidth is the likely limit.
