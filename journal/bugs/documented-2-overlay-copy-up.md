# documented-2: overlayfs could not copy up a file that it had read

**Found by:** the project's lead, a model, in the manual.

**Symptom:** An append through an overlay with a lower directory on the mount gave `ESTALE`.

**Cause:** LOOKUP took the flags of the caller's open, which were meant for the upper copy, and returned another node for the
lower file.

**Fix:** A name whose node shows the current content keeps it, whatever the flags, until an OPEN refuses it. Ignoring the flags
for all names was rejected, because every writable open would then need the retry.

**Cost:** A writable open of a file that the mount has already looked up repeats its path walk.

**Test:** `TestKernelIdentity/OverlayCopiesUpAFileThatItHasRead`.
