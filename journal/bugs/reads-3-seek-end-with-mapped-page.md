# Open: without a lease, `SEEK_END` misses an append if the last page is mapped

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

`SEEK_END` of a read-only descriptor gave 100 instead of 150 after another mount's save. Also in 0.4.0.

## Cause

The size may grow only after a write to the mapped page, which needs the inode lock that `lseek` holds.

## Status

Open. `fuse_file_llseek` holds the inode's lock across its GETATTR, and returns the kernel's size. Each way to raise that size
meanwhile fails:

| Way | Why not |
| --- | --- |
| `write` to the page | `fuse_cache_write_iter` needs that lock |
| Store by notification | `fuse_notify_store` raises the size before it copies, so concurrent reads return NUL bytes (mount-5) |
| Drop the page by notification | A read that already has the page copies its padding (mount-5) |
| `POSIX_FADV_DONTNEED` | It skips a mapped page |

An error was rejected: followers would fail at a change of leader, for a size that is that of the version which they can read. The
page is written as soon as the call returns.

Another model confirmed the order of steps in `fuse_file_llseek` and `fuse_notify_store` in Linux 6.12.124, and tried no fix.

## Test

`TestOpenFilesWithoutLeases/SeekToEndWithAMappedLastPage`, an expected failure.

## Proof of impossibility

`fuse_file_llseek` returns `i_size`, and holds the inode lock from before its GETATTR until then. The table above lists the ways to raise
`i_size`. A mapped page cannot leave the cache, so its padding must get the new bytes first, and only `fuse_cache_write_iter` copies
before it raises the size. It needs that lock. The call therefore returns the size of the version that its descriptor can read.

Checked against Linux's source by a second model.
