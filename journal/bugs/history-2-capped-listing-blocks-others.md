# A capped user's listing made other users' listings fail

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** Root's listing of a large directory gave `EIO` after 60 s while a user with a backlog under `--calls` listed it.
- **Cause:** `updateCopy` held the copy's permit while its calls waited for the cap.
- **Fix:** It waits for the cap before it takes the permit. Its calls are then charged, but do not wait (`limits.WithCredit`).
- **Cost:** One update of a copy can exceed the cap. The user's next calls wait for that debt.
- **Test:** `TestCappedListingDoesNotBlockOtherUsers`.
