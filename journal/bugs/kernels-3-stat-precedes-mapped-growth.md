# `stat` reported growth that a mapping lacked

Found by an independent model that tested the gateway and older kernels.

## Symptom

A follower mapped the size from `stat`, and got NUL bytes or `SIGBUS`.

## Cause

1. Every GETATTR but that of a known read or `fstat` counted as a seek, which holds the inode's lock. The write of the last page was then
   postponed, but the reply had the new size.
2. A `stat` by path usually gets another view than the follower's descriptor, and did not wait for that one.

## Fix

A GETATTR without a file handle is no seek, so it needs no inspection. Only with `kernel_permissions` can it hold the lock, in a permission
check. A reply omits growth that is still postponed. A `stat` first advances the file's other views, and a lookup's attributes are not
cacheable while one of them is behind.

## Cost

A `stat` of a growing file waits for the mount's readers of that file.

## Test

`MappingHasTheSizeOfEachStat` in `TestOpenFilesWithoutLeases` and `TestUninspectedReadersWithoutLeases`.
