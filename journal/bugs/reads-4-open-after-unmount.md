# An `O_RDWR` open through a bind mount gave `EIO` after the mount point was unmounted

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

It failed after another mount had saved a shorter version. An unreleased regression.

## Cause

The cache helper lowers the size through the mount point or a descriptor, and an open in progress has no descriptor.

## Fix

The helper also tries the mount points in the opener's mount table. A detached mount without any mount point is not covered.

## Test

`TestOpenThroughBindMountAfterUnmount`.
