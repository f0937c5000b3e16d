# `push --keep` deleted the last restorable snapshot

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** After the target lost a block, the next snapshot lacked it too, and the intact one expired.
- **Cause.** A push took any recorded root for complete, and expiry checked nothing.
- **Fix.** A push compares its first new snapshot with a listing of the blocks. Expiry reads what the oldest retained snapshot adds to each
  expired one, and repairs it or fails.
- **Rejected.** The listing alone, which misses changed bytes. Reading the whole snapshot, which takes weeks.
- **Cost.** A push with a new snapshot lists all blocks and walks the whole tree, and `--keep` downloads each new block once. With 20,000
  files, one of them changed, a target on tmpfs and two cores of a busy machine, three alternating runs took 0.04 to 0.05 s before and 0.24
  to 0.31 s after. With `--keep`, 0.24 to 0.29 s became 0.42 to 0.47 s.
- **Test.** `TestMirrorPushReplacesBlockThatTargetHasLost`, `TestMirrorExpiryKeepsLastRestorableSnapshot`
