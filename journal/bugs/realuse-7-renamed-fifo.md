# realuse-7: a renamed FIFO opened as a separate pipe

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** After `test -p` and `mv`, the first open got its own node, and its peer blocked.

**Cause:** Two successive lookups of one node under two names were taken for the two lookups of a rename.

**Fix:** That rule no longer applies to a call that is known to walk one path. It still does for a caller that the mount cannot
inspect.

**Cost:** LOOKUP waits until its caller is asleep, so that inspection does not fail by chance.

**Test:** `TestKernelIdentity/RenamedFIFOKeepsItsPeers`.
