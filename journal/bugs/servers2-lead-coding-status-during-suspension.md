# `coding status --wait` failed while sweeps were suspended

- **Found by** an independent model that read the fix of coding-9.
- **Symptom:** after `node declare-lost`, the command exited with 1 and asked for `gc resume`.
- **Cause:** it requests a GC cycle, and the leader refuses that during the suspension.
- **Fix:** it then waits for an automatic cycle, as it does for a caller who is no administrator.
- **Wrong guess:** that the request deletes blocks early after a restore. The command requests a cycle only once a horizon sample is older than `--after`,
  and `limitPauseForCoding` starts an automatic one after that pause anyway, or after 2 s, whatever `meta.gc_interval` is. A guard for this case was written and removed.
- **Cost:** none.
- **Test:** `TestCodingStatusWaitsWhileSweepsAreSuspended`.
