# copies-6: A save detached a cover in a directory that was bound onto itself

**Found by:** an independent model that tested the fixes of mounts on files, cached entries and the history budget.

**Symptom:** After `mount --bind project project; mount --bind cover project/config`, a save of `config` on another mount detached
the cover.

**Cause:** The search for paths that still reach the file counted the outer mount, which the bind mount hides.

**Fix:** A mount with another mount on an ancestor of the file does not expose it.

**Cost:** None.

**Test:** `TestKernelIdentity/CoverInADirectoryThatIsBoundOntoItselfSurvivesASave`.
