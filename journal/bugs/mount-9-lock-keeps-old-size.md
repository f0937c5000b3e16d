# After a lock, a cached descriptor kept the old size

Found by an independent model that tested the mount.

## Symptom

Copies stopped early, and a mapping gave `SIGBUS`, after a lock had moved a descriptor on a mapped node to a longer version.

## Cause

The mount guessed that such a descriptor belongs to a database, which calls `fstat` itself.

## Fix

Every move to a longer version raises the kernel's size, at the cost of two notifications. A lock that moves to a shorter one
lowers it.

## Test

`TestKernelHasTheSizeOfEachDescriptor/LockRaisesTheSizeOfACachedDescriptor`.
