# `SEEK_END` under a lock returned another open's size

Found by an independent model that tested the mount.

## Symptom

Processes appended with `flock`, `SEEK_END` and `write`, and overwrote saved records if others polled the size meanwhile.

## Cause

Read-write opens share a kernel inode, but have their own sizes. `fuse_file_llseek` returns the inode's size, and the kernel
discards the reply to its GETATTR if any other reply or notification came first.

## Fix

If the sizes differ, the mount sets the kernel's size to the caller's before it replies. Until that thread has released the
inode's lock, it makes the kernel discard other sizes, and delays its own changes. A child process that takes the lock, or any
request that holds it, shows the release. Reporting the lock holder's size to every handle was rejected: that is wrong for the
others, and leaves the race if the file has shrunk.

## Cost

A `SEEK_END` by a handle that is shorter than another takes two calls of the child.

## Test

`TestKernelHasTheSizeOfEachDescriptor/SeekEndUnderLockDespiteOtherOpens`.
