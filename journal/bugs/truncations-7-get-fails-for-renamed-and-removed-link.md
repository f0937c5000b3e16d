# `get -r` failed for a hard link that is renamed and then removed

- **Found by** an independent model that tested the fix of [admin-2](admin-2-get-fails-for-removed-link.md).
- **Symptom.** With `mv f fr; rm fr` on listed hard links, 5 of 48 commands failed with "the entry has left its directory since it was listed".
  The manual says that a removed entry is skipped.
- **Cause** (by reading). `findListedEntry` reads the link count between the rename and the unlink, so it skips the history.
  Its `ReadDir` comes after the unlink, and finds no link.
- **Fix.** It reads the state and the history again before it reports a move.
- **Cost.** Those reads, only before that error.
- **Test.** `TestBindEntryDuringRenameAndRemovalOfAHardLink`, which failed in 5 of 5 runs without the fix.
