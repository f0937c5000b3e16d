# growth-7: a split that was pending during `declare-lost` later ends all clients again

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** When the split committed, a second recovery ran, and the restarted mounts gave `EIO`.

**Cause:** The target's term had a new generation, for which the map recorded no recovery.

**Fix:** The target answers the last import with its generation, the source logs it with `prepare`, and the commit records it as recovered. A loss after that import has a higher generation, and still causes a recovery.

**Rejected:** Recording the target's generation in the recovery. The target may notice the loss only afterwards.

**Cost:** `SourceSplit.target_generation`, from format 8.

**Test:** `TestPendingSplitCausesNoSecondRecovery`.
