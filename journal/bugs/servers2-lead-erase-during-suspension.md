# `erase` deleted files and then failed while sweeps were suspended

- **Found by** an independent model that tested the suspension of sweeps after `node declare-lost`.
- **Symptom:** the command removed the names and the history, and failed in its GC step. A `--resume` that found a holder then said "nothing was erased".
- **Cause:** only the GC step checked the suspension, and the message about holders ignored earlier runs.
- **Fix:** an erasure checks the current map before its first change. A resumed one with holders says that it cannot continue.
- **Cost:** one call to the control leader. A suspension that begins during an erasure still stops it, and `--resume` continues after `gc resume`.
- **Test:** `TestEraseChangesNothingWhileSweepsAreSuspended`.
