# `status` was healthy while blocks lacked a failure domain

- **Found by** a model tester, before the release.
- **Symptom:** Under load, one of three racks was paused for 8 s, so saves went to two racks. 10 s after its return, `status` and `fsck` exited with 0.
  The loss of the other two racks then gave `EIO` for 29 to 182 confirmed files.
- **Cause:** A busy owner [presumed](../slow-storage-nodes.md#handoffs) that the blocks which it lacked had three copies elsewhere, because the pause changed no map.
  The holders waited 30 to 60 s for the load to end. The presumption also delayed the report of a lost block by up to 5 minutes.
- **Fix:** An owner asks the holders after every GC cycle, and again if the repair version changes. A holder whose copy may share a domain with another starts the handoff at once.
- **Limit:** Only an owner's audit counts a missing domain. Between the rack's return and the end of the handoffs, `status` reports it only after a GC cycle, as in 0.6.0.
- **Test:** `TestBusyOwnerReportsAMissingBlockAtTheFirstAudit`, `TestBusyOwnerConfirmsPostponedHandoffsAgainAfterARestart` and `TestBusyHolderRestoresTheSpreadWithoutDelay`.
  With a GC interval of 1 s, the scenario lost files in 3 of 3 runs before the fix, and in 0 of 3 after it. One run with the default interval lost none either.
