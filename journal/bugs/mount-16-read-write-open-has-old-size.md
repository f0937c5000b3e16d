# A copy from a read-write descriptor stopped at an old size

Found by an independent model that tested the mount.

## Symptom

`sendfile` and `copy_file_range` copied 10 of 100 bytes: right after an open, after a hand-off, and after a lock.

## Cause

These calls never ask for the size. The kernel had discarded the LOOKUP's size, or the file had grown after it, or through another
node.

## Fix

A writable open ends by sending its size, and the growth of a shared working copy reaches all of its nodes. Each costs two
notifications.

## Tests

`TestKernelHasTheSizeOfEachDescriptor`, cases `CopyAfterOpenHasTheNewSize`, `CopyAfterHandOffHasTheNewSize` and
`CopyAfterLockHasTheSizeOfALocalSave`.
