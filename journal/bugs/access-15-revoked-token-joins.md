# A revoked token admitted a machine

- **Found by:** an independent model that tested access control.
- **Symptom:** A join that reached a restarting metadata node, which had been down during the revocation, got a one-year
  certificate.
- **Cause:** Only the issuing node checked the token, against its own stale list. `meta` and `admin` tokens did not need
  the control leader at all.
- **Fix:** The issuer checks every join against a linearizable read of the cluster map, and the leader checks it again.
  Without a leader, `join` signs a `meta` or `admin` certificate itself if its directory has the authority's key.
- **Rejected or failed:** A check in the leader alone would have left the most valuable tokens unchecked on a cut-off
  node.
- **Cost:** A `meta` or `admin` token alone no longer joins a cluster without a control leader.
- **Test:** `TestNodeThatMissedARevocationIssuesNoCertificate`.
