# A download through a gateway mixed two versions

Found by an independent model that tested the gateway and older kernels.

## Symptom

Another handle's write merged with another mount's fill, and the reader got the rest of the file from the merged version.

## Cause

The group of handles was split only after a save of locked ranges, but fills, appends and disjoint updates merge too.

## Fix

Every merge splits the group. Read-only handles keep the previous version; for writable ones the bug stays open (mounts-3). The copy for them
shares the open base version, so it needs no request and cannot fail. A direct read that overlaps the split is repeated; that race was
found by reading, and no test reaches it.

## Cost

One unused `Writer` per save on a gateway.

## Test

`TestHandlesOfOneFile/MergeMovesOnlyWriters`.
