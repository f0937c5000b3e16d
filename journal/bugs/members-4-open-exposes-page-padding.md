# An open exposes the padding of a growing mapped file (open)

- **Found by** an independent model that tested the fix of threads-2. It predates that fix.
- **Symptom.** While direct writes extend the file, `sendfile` returns NUL bytes about once per six `O_RDWR` opens. The saved file is correct.
- **Cause,** from the code. `synchronizeAtOpen` raises the kernel's size before `finishMappedWrite` has invalidated the former last page.
  Only GETATTR calls `WaitForMappedExtension`.
- **Fix.** None was tried.
- **Test.** `TestRaiseSizeWaitsForAMappedExtension`, an expected failure, shows that order.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestWritesToAMappedFile/ExtensionBesideLocksAndOpensHasNoZeros`.
