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

## Writable handles (open)

Such a handle must see the other SMB clients' writes, and must not see the other mount's bytes. Neither existing version is both. Three designs were examined, and none was built:

| Design | Why not |
| --- | --- |
| Split off the handles that have read but not written | That is the first fix for fewer handles. They would miss the gateway's own writes, as in [mounts-3](mounts-3-gateway-merge-split-writers.md) |
| Fail their later reads | A client that keeps a document open and reads it again makes the same calls, and works today |
| Keep a working copy without the merged bytes, and apply each later write to both | Correct, but each merge can add a copy, with its own buffers and reservation, and a handle's first write must join them again |
