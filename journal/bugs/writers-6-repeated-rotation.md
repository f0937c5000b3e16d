# Repeated rotations through one descriptor remove nothing (open)

- **Found by** an independent model that tested the fixes of concurrent writers.
- **Symptom:** after a saved `ftruncate` to a header, the next one to that size leaves the records that others have appended, as in 0.4.0.
- **Cause:** the private copy still has the header's size, so no truncation is recorded.
- **State:** found just before the release. No fix was tried.
- **Test:** `TestWriterOrder/RepeatedRotationThroughOneDescriptor`, an expected failure.
