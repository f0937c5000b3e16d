# copies-8: A descriptor's path ends in "(deleted)" after links on two mounts

**Found by:** an independent model that tested the fixes of mounts on files, cached entries and the history budget.

**Symptom:** A reader has `input` open, another mount links it, and this mount unlinks and repeats that link. `/proc/self/fd` then
marks the path as deleted. Release 0.4.0 did not.

**Cause:** The mount keeps a lower bound of the kernel's link count, and gives `link` a new node if that bound is 0. LOOKUP
replies do not raise the bound, because the kernel may discard them.

**Fix:** None; the bug is open. Raising the bound at a reply was considered and rejected: a discarded reply would bring back the
false `ENOENT` from `link`, which is worse.

**Cost:** None.

**Test:** `TestKernelIdentity/LinkAfterUnlinkOfARemoteLinkKeepsTheDescriptorPath`, an expected failure.
