# With a full owner of fragments, `status` reported a repair that never ended

- **Found by** a model tester, on 13 unequal nodes that were 59% used, of which four were full.
- **Symptom:** two nodes went out and returned under writes. `status` then stayed at exit code 10 with "repair is in progress", although `fsck` passed. With copies it
  is healthy, with a warning.
- **Cause:** a fragment that was rebuilt outside its stripe cannot move to its full owner. Its holder reports no clean version, so that readers keep the older
  layout through which they find it (B3). `status` took that for work in progress.
- **Fix:** a pass that leaves only such fragments reports a second version, for which `status` warns. The actual holders of each block must be as safe as copies,
  by their number and their failure domains. The tester's script passed in 4 of 4 runs, of which two ended with that warning.
- **Rejected by reading:** reporting the version as clean. The layout would be forgotten, and a drain of the holder would end with the fragment still on it.
- **Cost:** one optional field. A storage node or control leader of 0.6.0 still causes the old report.
- **Limit:** drains wait until the owner has space. Holders with too many fragments in one domain still count as a repair in progress, which no test covers.
- **Tests:** `TestFragmentThatWaitsForAFullOwnerEndsTheRepair`, `TestFragmentsThatWaitForSpaceAreNoRepairInProgress`
