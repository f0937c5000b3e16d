# A capped process with a dirty mapping outlived SIGKILL

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** The exit took the dirty bytes divided by the cap, without a bound.
- **Cause:** The kernel's writeback waited for the cap, and no signal interrupts it.
- **Fix:** A writeback is charged, but does not wait.
- **Cost:** A job that only stores to pages that it has already mapped is not slowed. Its user's other reads and writes on that mount wait for the
  debt.
- **Test:** `TestCapOnBytesDoesNotDelayTheExitOfAKilledMapper`.
