# On hard disks, a clone of coded files stored three copies

- **Found by** a model tester, without any fault.
- **Symptom:** one `vulcan clone` of 768 coded blocks on 12 modelled hard disks filled a cluster that was 47% used. It failed with `ENOSPC` after 54 s, and
  all history was discarded. With copies it took 5 s.
- **Cause:** a stamp asked three candidates, and more when they were late. Each had all 11 fragments reread, and a clone runs 512 stamps at a time. The rereads
  exceeded their timeout of 10 s, which counted as a stripe that lacks fragments.
- **Fix:** the client first asks the group's owners which form the block has, and one holder stamps a stripe. It runs 64 of those at a time. The holder waits
  45 s for the rereads that the stripe needs, and leaves the others after 2 s.
- **Cost:** in a cluster with coding, the stamp of a block of 512 KiB or more that has copies takes one more round trip. If two disks of a stripe or that of the
  stamping holder hang, the stamp waits until the node counts as down, or for 45 s, instead of 10 s.
- **Tests:** `TestStampsOfStripesAreBoundedAndAskOneHolderEach`, `TestStampOfStripeWaitsForSlowRereads`.
