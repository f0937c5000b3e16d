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
  is renamed and deleted between two pushes needed the second fix, below.
- **Test.** `TestMirrorKeepsArchiveAfterDeletionOfItsDirectory`, `TestMirrorAdoptsOnlyTheRestoredDirectory`,
  `TestMirrorRestoresPresentDirectoryWithOlderSnapshot`

## A directory that was renamed and deleted between two pushes

- **Cause.** Neither the series nor the target had the later path, so the directory counted as deleted at the pushed one.
- **Fix.** A push asks history where a deleted directory was last (`history.FindLastPath`), and sets `is_deleted_at_path` if that is the listed path.
  `--keep` expires a deleted directory's roots only with that flag. This also fixes [late-1](late-1-push-lists-archive-at-former-path.md).
- **Rejected.** Never expiring a deleted directory, which lets the target of a directory that is recreated daily grow for ever. Expiring when
  history has no answer: deleting a large archive is what makes a full cluster discard history.
- **Cost.** One optional field in a root, and one listing of the parent's history for each deleted directory. Snapshots stay until `mirror delete`
  if that history has expired, and after `mv /ref /ref.old; rm -r /ref.old`. Older commands still expire them.
- **Test.** `TestMirrorExpiresOnlyDirectoriesThatWereDeletedAtThePushedPath`
- **Failed attempts** (regateways-1, 2, 8), found by an independent model before any release. Listing the series under the path of its deletion made
  a restore of that path return it in place of the present directory. Marking it as superseded too made a restore of the pushed path return its
  predecessor after `mv runs trash; rm -r trash`. History now changes a path only to the one that is being pushed, and otherwise only limits `--keep`.
  `TestMirrorKeepsItsPromisesUnderRandomRenames` checks random sequences against the manual's rules.
