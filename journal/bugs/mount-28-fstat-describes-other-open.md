# `fstat` of a read-write descriptor returned another open's size

Found by an independent model that tested the mount.

## Symptom

With two `O_RDWR` opens of different sizes, `fstat` described the one that the process had used last.

## Cause

The GETATTR of `fstat` names no handle, so the mount guessed. The descriptor's number alone does not identify one.

## Fix

If the handles of a node have different bytes, a child process duplicates the caller's descriptor with `pidfd_getfd`, and makes a
call whose request names the handle. That costs one call of the child. Where the caller cannot be inspected, the mount still
guesses.

## Test

`TestKernelHasTheSizeOfEachDescriptor/FstatDescribesItsOwnDescriptor`.
