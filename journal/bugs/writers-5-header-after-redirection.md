# A header written through `> log` undoes a later append (open)

- **Found by** an independent model that tested the fixes of concurrent writers.
- **Symptom:** the writer's `close` removes what another process of the mount appended after the header, as in 0.4.0.
- **Cause:** the shell closes a duplicate, which saves the truncation. The fix of [saves-6](saves-6-append-after-truncation-to-header.md) covers only unsaved truncations.
- **State:** found just before the release. No fix was tried.
- **Test:** `TestWriterOrder/AppendAfterSavedTruncationAndHeader`, an expected failure.
