# A write restored an extension that another open had truncated

- **Found by** an independent model that tested common workloads.
- **Cause.** Since the fix of extents-2, any edit made the writer's whole size count as later than the truncation.
- **Fix.** A writer records the size that each edit requires. An append also saves its own extension if the truncation is later.
- **Test.** `TestSizeChangesBesideOtherOpens/WriteDoesNotRestoreTruncatedExtension`.
