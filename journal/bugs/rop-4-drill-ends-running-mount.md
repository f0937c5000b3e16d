# rop-4: a restore drill ended the session of a running mount

- **Found by:** a model that tested the operator's tools. Release 0.6.0 has it too.
- **Symptom:** A drill ran at an address in a mount's `meta_addresses`, and the working control leader crashed. The mount
  returned `EIO` until its restart, and lost its unsaved writes.
- **Cause:** `RenewSession` carries no cluster tag, so that a restored cluster can stop the clients of lost metadata. The search for a
  leader reached the drill, which answered as a real restore does.
- **Fix:** After that answer, the client repeats the renewal with its tag, and pings the storage nodes with it. The session ends if its own
  cluster refuses it, or if at most half of the storage nodes answer before its own leader does. A real restore stops or rebinds them.
- **Rejected (not built):** Always sending the tag, after which no restore would end a session. Waiting only for the own leader until
  `client.timeout`, which delays the end after each real restore, and still loses the mount in a longer outage.
- **Cost:** After a real restore, the session ends up to 10 s later if storage nodes are silent. If they answer, it can take `client.timeout`
  after they have left. The restored cluster refuses the mount's other calls meanwhile. No server changes.
- **Measured by a second model:** if the storage nodes ran through a real restore, the session ended after 67 s instead of at once. While they were never restarted, a `close` waited for 13 minutes,
  until they stopped. No call was wrongly confirmed. The fix stays, because the old bug lost unsaved writes in a working cluster.
- **Limit:** A drill still ends the session while the working cluster has no control leader and half of its storage nodes do not answer.
- **Test:** `TestClientsBesideATrialRestoreWaitForTheWorkingCluster`
