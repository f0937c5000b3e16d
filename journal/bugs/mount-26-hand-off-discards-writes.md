# A hand-off discarded the writer's unsaved bytes

- **Found by** an independent model that tested the mount.
- **Symptom:** another mount saved a job's open output. The job then wrote its result, ran `echo footer >> output`, and closed with success. The result was gone.
- **Cause:** the child's open skipped the save of an outdated writer but kept it as a source, so the child's save superseded bytes that it had never received.
- **Fix:** a source that is still dirty after the open is no hand-off, and its own save wins as a whole. A writer whose last change is later than the newest version is saved first, as exception 1 promises.
- **Rejected:** always saving the writer, which would publish older, unfinished bytes over another mount's later save; and never saving it, which would undo the child's append in the reported case.
- **Test:** `TestConfirmedSaves/HandOffAfterAnotherSaveKeepsWrittenBytes`.
