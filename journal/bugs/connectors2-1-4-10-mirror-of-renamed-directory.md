# A mirror expired or restored a directory that was renamed away (connectors2-1, 4, 10)

- **Found by** an independent model that tested the fixes of snapshots-2 and snapshots-4. connectors2-1 was a regression of those.
- **Symptom.** `push /runs --keep` deleted the only copy of `/runs-2025` once that directory was deleted, or after `--adopt`. `restore --path /ref`
  returned `/ref.old` if that had the later snapshot.
- **Cause.** The cluster knows a deleted directory by the path of its last snapshot, and a push wrote that over the target's later path. The target
  did not know which of a path's directories was the present one.
- **Fix.** Expiry needs both the series and the target's path to match, and never takes the present directory's newest snapshot. A push marks the
  other directories that it had sent from its path as superseded, and gives renamed ones their present path. Restores prefer unmarked roots, and
  adoption takes only the series that a restore selects.
- **Rejected.** Refusing every restore of a path with two series, which breaks the site-loss procedure after an ordinary replacement. Leaving
  the other series unmarked at an adoption: its repetition would take the next one. Labelling a deleted directory with `Series.Path`, which was
  the first attempt, and brought the bug back through a push of the new path.
- **Cost.** One field in a root. Snapshots of renamed directories, and of a lost cluster's deleted ones, stay until `mirror delete`. A directory that
  is renamed and deleted between two pushes still counts as deleted at its old path.
- **Test.** `TestMirrorKeepsArchiveAfterDeletionOfItsDirectory`, `TestMirrorAdoptsOnlyTheRestoredDirectory`,
  `TestMirrorRestoresPresentDirectoryWithOlderSnapshot`
