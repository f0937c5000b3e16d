# Open: a false `IN_CLOSE_WRITE` for a growing file whose last page is mapped

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

Watchers of the file and of the mount's root get the event while the writer is open. A regression from the fix of mount-5.

## Cause

The cache helper opens the node for writing, writes the page and closes it.

## Status

Open, and no fix was implemented. Keeping the descriptor would only delay the event, and make `umount` and `execve` fail.
Omitting the write would return the NUL bytes of mount-5.

## Test

Expected failure: `TestPageCacheWithSeveralOpens/CloseWriteEventOfAGrowingFile`.
