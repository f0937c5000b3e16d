# programs-11: A file that was ever locked gave `ESTALE` through overlayfs

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** While one descriptor read an SQLite database in a lower directory, each `stat` and `open` of it failed. Without an
overlay, `stat` made that descriptor's path end in " (deleted)".

**Cause:** Each reader of such a file has its own node, so each LOOKUP beside a reader returned a new one. `ovl_revalidate_real`
turns a change of node into `ESTALE`.

**Fix:** A call that opens nothing gets the newest reader's node, and so does an open through an overlay.

Below an overlay's [layer](saves-13-overlay-o-path.md), every LOOKUP returns that node. The OPEN of a reader outside the overlay, which lacks the overlay's
`O_NOATIME`, refuses it and gets a private one. The overlay keeps the old dentry, whose next revalidation succeeds.

**Wrong guess:** We expected to need a read-only mount without private nodes. The test that asserted `ESTALE` on a writable one read the file.

**Test:** `TestNodeSelection/OverlayReadsALockedFileBesideAReader`, `OverlayReadsALockedFileBesideADirectReader` and
`StatOfALockedFileKeepsTheDescriptorPath`.
