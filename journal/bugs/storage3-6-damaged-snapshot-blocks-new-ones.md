# A snapshot without its tree blocks failed every later snapshot of its directory (partly fixed)

- **Found by** an independent model that tested `node declare-lost`, after which a deleted snapshot can return without its blocks.
- **Cause.** A creation logs only the marks that the previous snapshot lacks, and so reads that snapshot's tree.
- **Fix.** If a tree block is not found, the creation logs the marks of its whole tree.
- **Open.** A compaction of the marks still fails until the damaged snapshot is deleted, so `snapshot run` creates its snapshot and then exits with 1.
  Skipping an unreadable tree would release blocks that it may still need: "not found" does not exclude a disk that returns, and the snapshot's
  data blocks cannot be listed without its tree. Its mark sets cannot be kept instead, since each has only what its predecessors lack, and no record
  maps a snapshot to its set. So the error stays, and now names the snapshot and the remedy. It had only a block's hash.
- **Test.** `TestSnapshotIsCreatedAfterOneThatHasLostItsTree`, which ends with the expected failure.
