# A locked save through a gateway changed another handle's version

Found by an independent model that tested the connectors.

## Symptom

An SMB download returned half of another mount's locked save, after a second SMB handle had saved a locked record.

## Cause

The shard merged the two saves, and the shared working copy moved to the result with all its handles.

## Fix

After a merge, the handles without locks get a working copy of the previous version. The gateway opens that version before the
save, which may otherwise let it be reclaimed. They do not see the merged record, because no version has it without the other
mount's bytes.

## Test

`TestReadersOnTheGatewayGetWholeVersions/LockedSaveMerges`.
