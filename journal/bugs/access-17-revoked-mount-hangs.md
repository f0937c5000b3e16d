# Open files of a revoked mount blocked without end

- **Found by:** an independent model that tested access control.
- **Symptom:** `read` and `close` were still blocked after 140 s.
- **Cause:** A refusal by the storage nodes is final only under a fresh map, which a revoked client cannot get. So the
  transfer timed out as unavailable, and the mount repeated it.
- **Fix:** A refused refresh of the map ends the transfer with that refusal.
- **Test:** `TestOpenFileOfRevokedClientIsRefusedAndNotUnavailable`.
