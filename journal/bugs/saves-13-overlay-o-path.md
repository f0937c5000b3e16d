# saves-13: `O_PATH` through overlayfs gives `ESTALE`

**Found by:** an independent model that tested the fixes.

**Symptom:** It does for a lower file that was read before.

**Cause:** An `O_PATH` descriptor needs its own node, and overlayfs refuses a change of node.

**Fix:** None; the bug is open. A prototype that gave `O_PATH` the shared node let a mapping of the reopened descriptor change a
reader's pages.

**Cost:** None.

**Test:** `TestKernelIdentity/OverlayOpensAFileWithOPath` is expected to fail.
