# An unrelated job read half of an unsaved rewrite

- **Found by** an independent model that tested the fixes of saves. No release had the bug.
- **Symptom:** a job that `setsid` or a container's first process started, while any child of a writer ran, read `NEW NEW old old`.
- **Cause:** the fix of [realuse-5](realuse-5-background-descendant.md) inferred descent from start times, cgroups and sessions.
- **Fix:** the inference is deleted. Only a chain of living parents makes a recipient.
- **Cost:** realuse-5 is open again.
- **Test:** `TestHandOffToOrphans/UnrelatedSessionIsNoRecipient`.
