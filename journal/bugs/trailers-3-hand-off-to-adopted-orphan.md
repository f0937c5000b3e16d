# trailers-3: a container's PID 1 hands unsaved bytes to an orphan of an earlier child

- **Found by** an independent model that tested recent fixes of the mount.
- **Symptom:** a writer that is PID 1 starts a shell, and then overwrites a file. The shell runs `cat file &` and exits. `cat` read the
  unsaved bytes in 29 of 30 runs. If the writer was not PID 1, it read the saved version in all 30.
- **Cause,** from reading the code: the writer adopts the orphan, which then looks like a child from after the write.
  `findAncestorWriters` accepts either that ancestry or the recorded forks.
- **Left to try:** let the recorded forks take precedence. No fix was tried.
- **Test:** `TestHandOffToOrphans/AdoptedOrphanOfAnEarlierChildReadsSavedVersion`, an expected failure.

## Resolution in 0.6.0

The present ancestry no longer counts if the recorded forks show an adoption. Without fork events, the proof of
[realuse-5](realuse-5-background-descendant.md) applies. The test asserts the saved version.
