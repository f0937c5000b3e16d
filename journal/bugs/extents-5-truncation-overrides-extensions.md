# An earlier truncation overrides two later extensions

- **Found by** an independent model that tested the fixes of open files.
- **Symptom.** One open calls `ftruncate(0)`, another `ftruncate(200)`, and `truncate(path, 200)` follows. The file is empty after both close.
  A `truncate` by path to the size that `fstat` reports also removes another open's unsaved extension. Only holes are lost.
- **Cause.** By reading: the first save applies size 0, and the fix of appends-6 takes that for the result of the later `truncate`.
- **Fix.** A later truncation cuts a hole only to its own size. The `truncate` to an outdated size belongs to
  [truncation-beside-extension](truncation-beside-extension.md).
- **Rejected.** Undoing the fix of appends-6: 248 instead of 192 of 2,438 random sequences ended with a wrong count of NUL bytes.
- **Test.** `TestSizeChangesBesideOtherOpens/TruncationPrecedesTwoExtensions`.
