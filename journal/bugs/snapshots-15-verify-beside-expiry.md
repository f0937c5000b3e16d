# `verify` reported an expired snapshot as damaged

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** It exited with 10 while `push --keep` ran.
- **Cause.** It never read the roots again.
- **Fix.** After a problem it checks whether the snapshot, or the one that it was compared with, is deleted. It skips the first, and repeats
  the check without the second.
- **Rejected.** A lock. It needs a writable target, and would stop expiry for weeks.
- **Cost.** None without damage.
- **Test.** `TestMirrorVerifyIgnoresSnapshotThatIsDeletedMeanwhile`
