# Open: without a lease, `SEEK_END` misses an append if the last page is mapped

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

`SEEK_END` of a read-only descriptor gave 100 instead of 150 after another mount's save. Also in 0.4.0.

## Cause

The size may grow only after a write to the mapped page, which needs the inode lock that `lseek` holds.

## Status

Open, and no fix was implemented. Raising the size first was rejected: concurrent reads would return NUL bytes.

## Test

`TestOpenFilesWithoutLeases/SeekToEndWithAMappedLastPage`, an expected failure.
