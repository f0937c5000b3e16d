# A node that was out could put four fragments in one failure domain

- **Found by** an independent model that tested erasure coding.
- **Symptom:** a machine that moved to another rack while it was out was accepted. Without that rack, 17 of 60 files were lost.
- **Cause:** `checkCodingDomains` skipped a node without a weight, and counted only the others with one. A drain or removal of such a node had
  the same gap, and so had any change while enough other nodes were out that the tolerance was already 0.
- **Fix:** each change of an active node is checked twice: against the nodes that have a weight, and against all active nodes.
- **Cost:** in a cluster of 12, a dead node is removed only after its replacement has joined, or with `--force`.
- **Tests:** `TestOutNodeCannotPutFourFragmentsInOneDomain`, `TestDrainOrRemovalOfOutNodeLeavesTwelveActiveNodes`.
