# A revoked token admitted a machine before a restore

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** New metadata machines certified the holder of a token that was revoked before the backup. The
  certificate then read the restored files, and a `meta` token yielded the authority's key.
- **Cause:** The empty cluster has no revocations.
- **Fix:** A token's name ends with the bootstrap id of the metadata that answered at its creation. Until the storage
  nodes of the backup have registered, the cluster refuses the tokens of other metadata, and `meta` and `admin` tokens
  without an id. Any other join in that interval records its token, and is revoked when the token turns out to be.
- **Rejected or failed:** The later revocation alone, which cannot take back the key. Accepting only recorded tokens,
  which would break a deployment that creates its tokens before the cluster runs.
- **Open in 0.5.0:** A `client` or `storage` token that was created while no cluster answered, or by release 0.4.0, admitted
  a machine until that later revocation. Empty machines have nothing by which to tell it from a valid token of a new cluster.
- **Cost:** A field of format 3. Valid tokens of the lost cluster are refused in that interval too.
- **Failed second fix:** Refusing all such tokens in that interval. A new cluster could then not get its first storage node with a token from
  a start that took over 3 s. A flag for replacement nodes was rejected, because the default would stay unsafe.
- **Third fix:** An empty cluster accepted them, and a restore revoked those joins before it loaded any data. The argument that nothing
  better exists assumed that a token from before the first start must work. That was a promise of the manual, not a limit.
- **Final fix:** No such token is created. `vulcan token` waits for the metadata nodes as other commands do, which removes the cause of the second
  fix's failure, and fails without them. Until the revocations are complete, the cluster refuses every token that does not name its bootstrap.
  A restore still revokes the joins that an earlier release has admitted.
- **Cost:** A deployment must create its tokens after it starts the metadata nodes.
- **Tests:** `TestRevokedTokenCannotJoinBeforeARestore`, `TestRevokedOfflineTokenGivesNoAccessToRestoredFiles`, `TestTokenNeedsARunningCluster`.
