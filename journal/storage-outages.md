# Rack outages, repair's progress and removal

## Waiting for a rack

With 4 of 12 nodes away for 90 s from a cluster that was 70% full, repair filled the others, history was discarded and saves
gave `ENOSPC`.

- A longer out timeout for all nodes leaves the common failure, one disk, unrepaired for longer.
- Waiting for every whole domain misses this very case, in which each node was a domain of its own. It also waits where space is ample.
- Taking the nodes out but limiting repair changes the owners, so audits request every block, and all of it moves back later.

The nodes therefore keep their weight only if their blocks would fill the others beyond 80%. Meanwhile a block with one copy
gets a second through the path that already served full owners. In the same test, all 88 saves succeeded, the longest in 0.8 s,
and the deleted file could be restored.

## Saves without a third domain

Waiting for the map to mark the rack down would stall saves for 15 s. The writer decides from its own failures and probes instead,
and probes the rest of a domain as soon as one node is unresponsive. Saves took 35 ms with a killed rack, and at most 0.8 s with one that
dropped large packets; before, they failed after 60 s. A full domain does not count as lost, since the spread would never return.

## Progress across maps

An offer needed equal map versions, and any new map cancelled the pass. With a new version every 100 ms, repair copied 0 of 250,000
blocks in 8 s. B4 needs less: that the group's candidates have not changed between the two maps, which is the test that puts already use.
Equal candidates at both ends would not be enough, because they can change and change back. Repair now proceeds in that test. A pass is
still interrupted by a change that can take copies away, since finishing one group of a large node can take most of an hour.

## Removal

"Repair has finished" was taken to mean that a node which is out is no longer needed. Repair starts from reachable copies, so it also finishes when
all three are away: with 3 of 8 nodes stopped, `status` was healthy and advised removing them. Counting the nodes that are out would miss a disk that
was replaced meanwhile, so removal waits for an audit against the marks of a later GC cycle.

The first version trusted no audit while three nodes were full, because full owners hid their missing blocks. A nearly full cluster then
never became healthy. Full owners now ask the other holders, which also exposes lost blocks whose owners are all full.

## Identity

A name alone cannot be the identity, or a second disk takes it over. A disk id alone cannot either, since replacing a disk must need no
command. So a new disk is accepted at the same address, unless its directory has fallen onto the file system beneath the recorded mount point.
