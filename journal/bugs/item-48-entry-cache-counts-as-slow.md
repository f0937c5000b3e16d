# A mount with `entry_cache` counts as slow

- **Found by** a review of the journal.
- **Symptom.** After three recalls it gets no lease on changed inodes for 30 s, so its lookups need round trips. Answers stay right.
- **Cause.** It acknowledges a recall after the kernel's timeout, and the leader cannot tell that from a slow link.
- **Not fixed.** No fix was built. Such a mount does delay the changes of others, so an exemption would move the cost to them. The option is
  off by default.
- **Test.** The expected failure `TestHolderThatWaitsForItsKernelKeepsGettingLeases`
