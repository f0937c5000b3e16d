# A mount with `entry_cache` counts as slow

- **Found by** a review of the journal.
- **Symptom.** After three recalls it gets no lease on changed inodes for 30 s, so its lookups need round trips. Answers stay right.
- **Cause.** It acknowledges a recall after the kernel's timeout, and the leader cannot tell that from a slow link.
- **Fix.** An acknowledgement carries the time that the client has waited for its kernel, and the leader subtracts it.
- **Cost.** One field. Such a mount keeps delaying others' changes of the directories that it uses constantly, by up to the kernel's timeout.
- **Test.** `TestHolderThatWaitsForItsKernelKeepsGettingLeases`, `TestAcknowledgementReportsTheWaitForTheKernel`
