# growth-5: `fsck` exits with 0 while a sealed tree gives `EIO`

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** After the restore of a released backup, a manifest's blocks were gone. `fsck` found no problem.

**Cause:** `fsck` checked no block of a directory, and a mount had no fallback.

**Fix:** `fsck` checks the blocks of each published manifest, and names the tree and the commands that rebuild it. A mount that meets a damaged manifest reads that tree from the shards.

**Cost:** One call per sealed tree.

**Test:** `TestSealedTreeWithLostManifestIsReadableAndReported`.
