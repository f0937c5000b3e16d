# saves-10: the fix of realuse-4 shared one node between versions

**Found by:** an independent model that tested the fixes.

**Symptom:** With a directory at two mount points and a file covered at one, readers of the other saw a writer's stores and old
sizes.

**Cause:** The fix assumed that a caller whose namespace covers a file cannot reach it.

**Fix:** The node stays for every version only if all paths of the file in that namespace are covered, and an OPEN can still
refuse it. A namespace with an uncovered path now loses its mount to a writer, as other namespaces do.

**Cost:** None.

**Test:** `TestKernelIdentity/UncoveredPathOfAMountPointKeepsWholeVersions`.
