# An open relied on the lookup of an identical, refused open

Found by an independent model that compared the manual and this journal with the promises.

## Symptom

The kernel refused an open after its LOOKUP. Within 50 ms another mount saved the file, and the same call reached it through a
bind mount. It read the old version in 98 of 100 tries.

## Cause

A system call has no identity, so the mount took equal registers and an equal path for one call.

## Fix

A read-only open relies on its lookup only if the kernel cannot refuse it. `execve`, and opens with `O_NOATIME`, `O_CREAT` or
`kernel_permissions`, cost one more read if the file has no lease. A refusal by a security module is still not noticed.

## Test

`TestOpenOfBindMountAfterIdenticalRefusedOpen`.
