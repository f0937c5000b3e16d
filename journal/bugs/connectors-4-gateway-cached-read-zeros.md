# A gateway's read of an SQLite file returned zeros

Found by an independent model that tested the connectors.

## Symptom

While one SMB handle truncated and extended a large SQLite file, another read zeros beyond the truncation.

## Cause

Such files were read through the page cache. Each handle has its own kernel inode, whose size a truncation through another did not
lower.

## Fix

All handles of a gateway use direct I/O, so each SMB read is a request. On any mount, a change that makes a mapped node's pages
stale also lowers its size.

## Test

`TestReadersOnTheGatewayGetWholeVersions/Truncated-wal`.
