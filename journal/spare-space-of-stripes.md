# Spare space for stripes that lack nodes

## Problem

A stripe touches 11 nodes, so one fault degrades nearly all blocks of a small cluster, or of one with few racks. Repair and stamps answered with three copies,
which more than triples the space of those blocks. A tolerated fault then ended in `ENOSPC` and discarded history (coding-2, 3 and 8).

## Options

These were compared by arithmetic; the last was built.

| Option | Why not |
| --- | --- |
| Never make copies | A nearly empty cluster would keep blocks with eight fragments, one failure from a loss |
| Let the control leader defer for longer | The deferral ends, and clients' stamps do not ask the leader |
| One or two copies instead of three | The copies share nodes with fragments, so two lost nodes take both kinds. Repair also completes any copy to three |
| Acknowledge a clone of a degraded stripe above 60% | Built and removed: a save must survive two further failures |
| Refuse a clone of a degraded stripe | Copies pass that call, and the refusal makes the source no safer |
| A limit at the recipient | An empty node would accept every block, and repair would then force those on the other two owners |
| Copies up to 80%, like the deferral | It leaves 5 points before history is discarded, and no space for the fragments that must still be rebuilt |
| Drop a moved fragment above 60% | Built and removed: the absent rack returned with duplicates of the remaining indexes, and the loss of another rack lost 19 of 440 files |
| **Copies and second fragments up to 60%, and above it only the fragments that raise the spread towards ten** | Chosen |

60% is the use at which the loss of one of four domains, the fewest that coding allows, leads to 80%. The sender checks all three owners, from the
space in their answers. It reserves 11 times each block until the next answer, because the other holders act at the same time.

## What it costs

Above 60%, a block with eight or nine fragments stays so until nodes return or are added. A clone of it stores three copies, like new bytes,
so a large clone during a rack's outage [fails from 80%](bugs/coding-3-clone-copies-coded-blocks.md#clones-during-a-racks-outage).
