# A replaced directory was not protected, while every command succeeded

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** After `mv /runs /runs.damaged` and a new `/runs`, the timer mirrored the old directory as `/runs`, with a lag of 0.
- **Cause.** `snapshot run` recorded the path of the first day for ever, and that path selected the series.
- **Fix.** The run, `snapshot series` and `mirror status` look up the present path. A push fails if the directory at its path has no
  snapshot, even if a deleted one has. A push after a rename records the new path at the target.
- **Rejected.** A schedule that stays with the path. An archived directory would silently lose its schedule, and the manual says that a
  series follows renames.
- **Cost.** One path lookup for each series. A renamed one reads its ancestors' listings until its next snapshot.
- **Test.** `TestMirrorKeepsSnapshotsOfRenamedDirectory`
