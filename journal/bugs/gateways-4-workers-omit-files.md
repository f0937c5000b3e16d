# The workers of a migration omitted files (gateways-4)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** all workers of `put --update --verify` exited with 0, and a fifth of the files were missing.
- **Cause:** a file was assigned by its path at link count 1, and by its inode above that. A link made between two workers left it to both and
  neither.
- **Fix:** with `--verify`, the inode's worker also copies a file with one name that is not up to date. Two such copies are harmless, because there
  are no links to keep.
- **Rejected:** assigning every file by inode, which silently omits a third of a source whose inode numbers differ between machines. Assigning by size
  and mtime, which omits files that are written between workers and is uneven. Letting the path's worker copy linked files, which races with the links
  of the inode's worker.
- **Cost:** with `--verify` and several workers, one more lookup per file, and a changed file can be copied twice.
- **Test:** `TestMigration/LinkCountChangesBetweenWorkers` and `/ChangingSource`.
