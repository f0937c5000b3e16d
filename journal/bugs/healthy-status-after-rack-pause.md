# `status` was healthy while blocks lacked a failure domain

- **Found by** a model tester, before the release.
- **Symptom:** Under load, one of three racks was paused for 8 s, so saves went to two racks. 10 s after its return, `status` and `fsck` exited with 0.
  The loss of the other two racks then gave `EIO` for 29 to 182 confirmed files.
- **Cause:** A busy owner [presumed](../slow-storage-nodes.md#handoffs) that the blocks which it lacked had three copies elsewhere, because the pause changed no map.
  The holders waited 30 to 60 s for the load to end. The presumption also delayed the report of a lost block by up to 5 minutes.
- **Fix:** An owner asks the holders after every GC cycle, and again if the repair version changes. A holder whose copy may share a domain with another starts the handoff at once.
- **Test:** `TestBusyOwnerReportsAMissingBlockAtTheFirstAudit`, `TestBusyOwnerConfirmsPostponedHandoffsAgainAfterARestart` and `TestBusyHolderRestoresTheSpreadWithoutDelay`.
  With a GC interval of 1 s, the scenario lost files in 3 of 3 runs before the fix, and in 0 of 3 after it. One run with the default interval lost none either.

## Between the rack's return and the next GC cycle

- **Found by** another model tester, with the default GC interval. With the rack's links cut for 8 s, `status` exited with 0 2.7 s after their return, and the
  loss of the other racks gave `EIO` for 176 of 785 files.
- **Cause:** only an owner's audit counted a missing domain. Repair and `fsck` counted nodes, so three copies in two domains were complete. For the same reason such
  a block never got a copy on the next candidate if the owner in the third domain was full.
- **Fix:** of two holders in one domain, one follows another candidate of that domain. It numbers such writes, checks their blocks with the client's check of
  copies, and reports up to which number all are in three domains. `status` takes the numbers of its first new heartbeats, and waits up to 5 s for them.
  Repair and `fsck` count independent copies.
- **Rejected:** an error while any such write is unchecked, because with three racks every hedge is one, and a busy cluster would never be healthy. A flag in the
  put, because a writer can learn of the lost domain only after both copies were sent, and older clients would not set it. Using the repair pass as the check,
  because it can take minutes under load, and runs only every 10 s beside a full owner.
- **Cost:** with three to nine domains, two or three index lookups per hedged put, in batches. `status` takes up to 2 s longer while puts are hedged.
  A storage node or control leader of 0.6.0 still behaves as before.
- **Result:** in the same scenario `status` exited with 0 after 7.0 s, and all 887 files were readable.
- **Tests:** `TestFallbackWriteIsPendingUntilItsBlockIsInThreeDomains`, `TestBlockInTwoDomainsGoesToTheNextCandidateOfAFullOwner`,
  `TestSpreadCheckMakesNoExceptionForALostDomain`, `TestStatusWaitsOnlyForTheSpreadOfEarlierFallbackWrites`, `TestCopiesInOneFailureDomainCountOnce`,
  `TestStatusFailsUntilFallbackWritesAreSpread` for the wait alone, and `TestStatusWaitsForSavesThatMissedAPausedRack` on real processes.
