# A background descendant got no hand-off

- **Found by** an independent model that ran real programs.
- **Symptom:** after `system("tool >> table &")` the tool read the old version, and the writer's close undid its appends.
- **Cause:** the hand-off followed `PPid`, and the shell in between had exited.
- **Fix:** each child of a writer closes the inherited descriptor, so the mount sees it, and records its lifetime through a pidfd (`procfs/lifetime.go`). An orphan is a recipient if it started during such a lifetime, in the same cgroups, and in the same process group or a new session.
- **Rejected:** the rule for lost locks, which accepts any later orphan of the cgroup, and would show unsaved bytes to unrelated daemons.
- **Remains:** Linux does not record an orphan's first parent, so this is an inference. It misses an orphan that another orphan starts later, if the descriptor has `O_CLOEXEC` (an expected failure in that test). It accepts an unrelated orphan that meets all those conditions.
- **Cost:** a few reads of /proc and one pidfd for each process that closes an inherited writable descriptor.
- **Test:** `TestHandOffToOrphans`.
