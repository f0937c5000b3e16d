# With a full owner of fragments, `status` reports a repair that never ends (open)

- **Found by** a model tester, on 13 unequal nodes that were 59% used, of which four were full.
- **Symptom:** two nodes went out and returned under writes. `status` then stayed at exit code 10 with "repair is in progress", although `fsck` passed. With copies it
  is healthy, with a warning.
- **Cause:** a fragment that was rebuilt outside its stripe cannot move to its full owner. Its holder reports no clean version, so that readers keep the older
  layout through which they find it (B3). `status` takes that for work in progress.
- **Rejected by reading:** reporting the version as clean. The layout would be forgotten, and a drain of the holder would end with the fragment still on it.
- **Not tried:** a second version in the report, for passes that only wait for space. It must also check the failure domains of the actual holders, or exit code 0
  would not be true.
- **Test:** `TestFragmentThatWaitsForAFullOwnerEndsTheRepair` is an expected failure.
