# connectors-6: the holder of a lost lock could still run `vulcan restore`

**Found by** an independent model that tested clients and connectors.

**Symptom.** A fenced job restored a file through its mount, and undid the next holder's save.

**Cause.** The mount ran such commands without the caller's process, which the fence needs.

**Fix.** The command's context has the process. That alone did not suffice: a commit replaced it with the file's editors, which
are unknown there. Unknown editors now count as exited ones, for which the caller is checked.

**Cost.** None.

**Test.** `TestLostLockAffectsOnlyItsHolder`.
