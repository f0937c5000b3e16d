# A copy from an unused descriptor returned half of a newer version

Found by an independent model that reviewed the design of open files.

## Symptom

After an `O_RDWR` open, another mount saved 8 bytes over 4. A copy from the descriptor had the first 4 new bytes.

## Cause

The first read moved the working copy to the new version, and left the kernel's size.

## Fix

Every call that moves a working copy raises the size before it returns. The notification then waits for the last page, which the
READ of a `sendfile` may have locked. So the mount does not wait for its end, but has a child process read the kernel's size.

## Test

`TestKernelHasTheSizeOfEachDescriptor/CopyFromUnusedDescriptorHasAWholeVersion`.
