# The offset after an append under a lock was wrong

Found by an independent model that tested the mount.

## Symptom

Two write-only appenders that took turns got the offsets 10, 10, 20, 20.

## Cause

The kernel computes that offset from its size, which the mount raised only for readable handles.

## Fix

It raises the size for every handle, at the cost of two notifications when an appender moves.

## Test

`TestKernelHasTheSizeOfEachDescriptor/OffsetAfterLockedAppend`.
