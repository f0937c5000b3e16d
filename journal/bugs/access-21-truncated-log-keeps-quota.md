# Truncating a log freed no quota while a job had unsaved appends

- **Found by:** an independent model that tested access control.
- **Symptom:** Usage stayed at 17 MiB after a 15 MiB log was emptied.
- **Cause:** A reservation covered the whole working copy, although a commit of appends never restores the base.
- **Fix:** A working copy that only appends reserves only its growth.
- **Test:** `TestReservations/TruncatedLogFreesQuotaDespiteUnsavedAppends`.
