# `truncate` without a lookup ignored a `chmod` on another mount

- **Found by:** an independent model that tested access control.
- **Symptom:** A user emptied a read-only file through a bind mount or `/proc/self/fd`.
- **Cause:** The mount checked its cached attributes.
- **Fix:** It refreshes them for each truncation by path that root does not make.
- **Rejected or failed:** Skipping the refresh after a recent lookup by the same thread failed the test: that lookup
  belonged to an earlier call.
- **Cost:** One read per such truncation.
- **Test:** `TestAccessRules/TruncateWithoutLookupSeesRemoteChmod`.
