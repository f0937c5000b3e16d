# A forced removal took three metadata nodes down to one

**Found by:** An independent model that tested the operator's procedures.

**Symptom:** `vulcan node remove --force` removed two of three running nodes, and `status` exited with 0.

**Cause:** Only a drain checked that three nodes remain.

**Fix:** The removal of a running node checks it too. A dead node can still be removed, which costs no redundancy and lets GC resume.

**Tests:** `TestForcedRemovalLeavesThreeRunningMetadataNodes`.
