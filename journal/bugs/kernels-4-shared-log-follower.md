# In a shared directory, readers of a growing file stalled, missed appends or got `EIO`

Found by an independent model that tested the gateway and older kernels.

## Symptom

- kernels-4: `tail -f` beside `tail -n 1` failed with `EIO`, and both stalled the writer on another mount.
- kernels-11: a mount that may not write the file gave `EIO` after every append.
- kernels-5: without inspection and a reader lease, `read` reported the end of the file before a saved append.

## Cause

`followGrowth` always wrote the new bytes into the last page. That needs write access and the inode's lock. It waited for that lock under
`contentMu`, for which a `SEEK_END` waited under the lock.

## Fix

It first evicts the page, as other views do, which needs neither. Only a page in use is written, under a mutex that only opens take,
and a failed write is repeated for 5 s. In 25 s the reproduction made 4,647 runs of `tail -n 1` and 510 appends, without an error.

The first version evicted under `contentMu`. In a load with mappings, reads and seeks, the eviction then waited for a page whose READ waited
for that mutex, which gave stalls of 5 to 20 s and `EIO`.

## Cost

A mount that cannot write a mapped last page reports that after 5 s, as outside shared directories.

With a mapped last page and concurrent seeks, 7 of 14 runs of 25 s still had a call of 1 to 1.5 s, without an error. The stacks suggest that a
seek in one view waits for the inode lock of another and the reverse, until `repairTimeout` or `inodeLockTimeout` expires.

## Test

`TestSharedDirectories/SharedFileGrowsBesideSeeks`, `TestSharedFileGrowsOnAReadOnlyMount` and
`TestUninspectedReadersWithoutLeases/SharedReaderSeesEachAppendAtOnce`.

## Other options

kernels-5 stays open if the last page is mapped: `UninspectedReadWithAMappedLastPage` is expected to fail. The GETATTR of an uninspected read
equals that of a `SEEK_END`, under which the page cannot be written. These were considered, but not built:

- Waiting for the write with a timeout stalls each such seek and the appender, and still gives the old size on a slow machine.
- Dropping the page by a notification, or storing the bytes by one, lets a concurrent read copy the padding (`last_page.go`).
