# mount-6: `flock` left a mapping on an old version

**Found by** an independent model that tested the mount.

**Symptom.** Three processes that incremented a mapped counter under `flock` stored 1, 2, 3, 3, 4.

**Cause.** The grant moved the handle's private working copy, but not the one that its pages showed.

**Fix.** A grant moves both, after which the handle joins the mapped one.

**Cost.** None.

**Test.** `TestMappedMerges/FlockMovesAMapping`.
