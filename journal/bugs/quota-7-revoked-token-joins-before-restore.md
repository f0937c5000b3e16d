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
- **Open in 0.5.0:** A `client` or `storage` token that was created while no cluster answered, or by release 0.4.0, admits
  a machine until that later revocation. Empty machines have nothing by which to tell it from a valid token of a new cluster.
- **Why no check can close it:** Take a token from before a cluster's first start. In one history the nodes then start for the first time,
  and the join must succeed. In another the cluster runs, revokes the token and is lost, and new machines start from copies of the same
  files. Until the restore begins, those nodes have the same files and get the same request. Only refusing all such tokens would differ,
  and `vulcan token` promises that they are valid.
- **Cost:** A field of format 3. Valid tokens of the lost cluster are refused in that interval too.
- **Failed second fix:** Refusing all such tokens in that interval. A new cluster could then not get its first storage node with a token from
  before its start, or from a start that took over 3 s. A flag for replacement nodes was rejected, because the default would stay unsafe.
- **Final fix:** An empty cluster accepts them. A restore revokes all those joins before it loads any data, and refuses further ones.
- **Limit:** A join under a real machine's name and role gets that name revoked. Emptying the nodes again before the restore erases the record of a join.
- **Tests:** `TestRevokedTokenCannotJoinBeforeARestore`, `TestRevokedOfflineTokenGivesNoAccessToRestoredFiles`, `TestOfflineTokensJoinANewCluster`.
- **Review** by another model, against `checkTokenOrigin`, `revokeOfflineJoins` and `GenerateTokenName`: the code matches the final fix, and the
  argument holds. Such a token has no origin, and in both histories the nodes have no record of it. The argument has two premises: tokens
  from before the first start must work, and the replacement nodes get no input that a new cluster lacks. It is not a limit of the platform.
