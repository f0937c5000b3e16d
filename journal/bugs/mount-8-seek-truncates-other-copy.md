# Another open's `SEEK_END` made a copy stop early

Found by an independent model that tested the mount.

## Symptom

After a `SEEK_END` through an older, shorter `O_RDWR` descriptor, `sendfile` and `copy_file_range` from a longer one stopped at
the shorter size.

## Cause

The two share a kernel inode, and nothing raised its size again.

## Fix

The mount raises the size as soon as the `lseek` has released the inode's lock, and the first request of a copy waits for that.

## What remains

`generic_copy_file_checks` and `filemap_splice_read` return 0 at the inode's size without a request. So a call that starts beyond
the shorter size, during that `lseek` or just after it, still reports the end of the file. The only alternative is to fail the
other program's `SEEK_END`.

## Test

`TestKernelHasTheSizeOfEachDescriptor/CopyIgnoresSeekOfAnotherOpen`, and for what remains
`TestOpensThatShareAKernelInode/CopyDuringSeekOfAnotherOpen`.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestOpensThatShareAKernelInode/CopyDuringSeekOfAnotherOpen`.
