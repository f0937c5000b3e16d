# A revoked token admitted a machine before a restore

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** New metadata machines certified the holder of a token that was revoked before the backup. The
  certificate then read the restored files.
- **Cause:** The empty cluster has no revocations, and the adoption left its certificates valid.
- **Fix:** Until the storage nodes of the backup have registered, each join records its token. When the backup or a
  storage node reveals that the token was revoked, the name is revoked too. The restore does this before its import.
- **Rejected or failed:** Refusing the join: new machines cannot tell a pending restore from a new cluster.
- **Cost:** A field of format 3. A revoked `meta` token still yields the key of the authority in that interval, and
  erasing the empty cluster again loses the record of the join.
- **Test:** `TestRestoreRevokesWhoJoinedWithARevokedToken`.
