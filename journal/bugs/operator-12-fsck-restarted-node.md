# operator-12: `fsck` never asked a restarted node again

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A storage node that was down for 2 s made `fsck` report every file as degraded.

**Cause:** Nothing cleared the set of unreachable nodes.

**Fix:** Each confirmation round asks every node, 2 s later if a call has failed. The scan asks again every minute.

**Cost:** Beside a paused node, `fsck` takes 44 s longer: two more timeouts of 20 s and the two delays.

**Test:** `TestFsckAsksARestartedNodeAgain`.
