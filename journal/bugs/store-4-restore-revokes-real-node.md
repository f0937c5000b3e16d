# A join with a revoked token made the restore revoke a real node

- **Found by:** an independent model that tested the fixes of backup and quotas.
- **Symptom:** A machine joined new metadata machines with a revoked client token, under the name of a storage node
  of the backup. After the restore, that storage node exited as revoked.
- **Cause:** The fix of quota-7 revoked the name for all roles.
- **Fix:** It revokes the name only with the role that the token gave.
- **Rejected:** Failing the restore: erasing the nodes to try again would leave the wrong certificate valid. Revoking a
  serial number: a renewal changes it.
- **Cost:** A second form of entry in `revoked_names`, from format 3. A real machine with the same name and role is
  still revoked. `certificate list` shows the revoked role for the name, and the real machine cannot join under it again.
- **Test:** Release 0.6.0 refuses that join (`TestRevokedTokenCannotJoinBeforeARestore`).
