# record-4: A restart of a mount separates cooperating writers

**Found by:** an independent model that checked recorded calls against the promises.

**Symptom:** A job has a file open for writing, its mount is restarted with SIGTERM, and it opens the file again. Disjoint ranges
and a tool's appends were lost without an error, and a tool read an empty input.

**Cause:** The stopping mount and its successor are two clients, so exceptions 1 to 3 do not apply between them.

**Fix:** In a stopping mount, a partial update without locks gives `EIO` if it would discard another client's save. The commit is
conditional, because an earlier check missed simultaneous saves. The stopping mount also records the files that it is writing
in `/dev/shm`, and the successor applies the same check to its opens of those.

**Still open:** Hand-offs do not cross, so a tool reads the saved version.

**Failed attempt:** The successor's lookup stored a request in `/dev/shm`, and the stopping mount saved the bytes if the caller was a
recipient. That caused [resumes-1](resumes-1-lookup-publishes-rewrite.md) and [resumes-2](resumes-2-unanswered-hand-off.md), and was
reverted. An `fsync` of the ancestors' descriptors would publish half a rewrite too.

**Cost:** The other client may be another machine, whose save would otherwise have lost.

**Test:** `TestWritersAcrossARestartOfTheirMount`, which marks the open part as expected to fail.

## Resolution in 0.6.0

Both processes record their writable handles, and each refuses those files with `ESTALE` to the writers of the other and their descendants
([mount-restart.md](../mount-restart.md)). The test is `TestJobThatSpansARestartGetsNoStaleVersion`.
