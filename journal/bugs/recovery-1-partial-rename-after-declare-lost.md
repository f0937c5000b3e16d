# recovery-1: `node declare-lost` keeps half of a rename between shards (open)

**Found by:** An independent model that tested the recovery from lost disks.

**Symptom:** With four metadata nodes, 64 files were renamed while one node was down, and two other disks were then declared lost. Under a healthy `status`, 11 to 15 files had neither name, and as many had both. After the deletion of one such name, the other gave `EIO` and could not be deleted.

**Cause (from the code):** Each shard continues from its own newest replica. The recovery raises counters, but does not reconcile entries and link counts. Other changes across shards probably have the same fault; they were not tested.

**Not fixed:** It was found minutes before the release, and no fix was attempted. A repair needs new replicated commands that drop entries without an inode, correct link counts, and link nameless inodes. The command's help and output, and the manual, now describe the damage.

**Workaround:** `fsck` reports the damage. In 2 of 2 runs, one of them after three GC cycles, `vulcan restore DIRECTORY --at TIME --to NEW_PATH` returned all 64 files.

**Test:** `TestDeclaredLossKeepsRenamesAtomic`, expected to fail.
