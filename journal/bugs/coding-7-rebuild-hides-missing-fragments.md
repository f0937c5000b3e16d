# Fragments that an index rebuild lost were not repaired

- **Found by** an independent model that tested erasure coding.
- **Symptom:** after a running node had rebuilt its index from truncated segments, `status` was healthy while `fsck` found 33 of 100 files degraded.
- **Cause:** nothing told the other nodes. The audit of a GC cycle finds a missing record only on the three owners of copies, because a mark does
  not say whether its block is coded.
- **Fix:** a rebuild counts as a change of the node's disks. The node registers again, so its confirmations are void and all its groups are compared.
- **Cost:** one comparison of the node's groups per rebuild, as after a restart.
- **Test:** `TestIndexRebuildCountsAsDiskChange`.
