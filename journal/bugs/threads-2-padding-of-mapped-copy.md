# Reads through read-write opens of a growing file returned zeros

Found by an independent model that tested threads which share files.

## Symptom

One thread extended a file through an `O_RDWR` descriptor. A `sendfile` from that descriptor, or a `pread` through a second `O_RDWR`
open of a once-mapped file, returned NUL bytes in place of the running write: 128 of 55,286 calls, and 20 of 30,384.

## Cause

A read cached the zero-padded last page between the kernel's invalidation and the mount's edit. The mount then stored the new bytes by
notification, which raises the size before it copies, as in [mount-5](mount-5-growing-file-reads-zeros.md).

## Fix

The mount invalidates that page, and only then raises the size. A GETATTR reply with the new size waits for both steps, for up to 5 s.
The original script then got no NUL byte in 360,000 calls.

## What remains

These cases follow from the code. The kernel takes a reference to a page before it loads the size, so a reader that is preempted between
those steps can copy the padding of an invalidated page. The eviction of mount-5 cannot help, because the kernel itself drops the page
before it sends a direct write. A lookup or open during the write can also raise the size before the invalidation.

## Test

`TestWritesToAMappedFile/SendfileDuringOwnExtension` had 1,884 wrong reads during 5,000 writes before the fix. It reports up to five as an
expected failure, and fails on more.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestWritesToAMappedFile/SendfileDuringOwnExtension`.
