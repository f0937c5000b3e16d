# servers-7: `status --wait` trusts old heartbeats while 0.4.0 leads

**Found by:** an independent model that tested the server fixes.

**Symptom:** With a control leader of 0.4.0, the new command exits with 0 just after a storage node has stopped.

**Cause:** That leader ignores the request for new heartbeats.

**Fix:** None in the code: the fault is in the released server. The upgrade steps have a pause before each `status --wait`.

**Cost:** None.

**Test:** None; it needs servers of 0.4.0.
