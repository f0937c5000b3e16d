# Revoking the first metadata node stopped all joins and renewals

- **Found by:** an independent model that tested access control.
- **Symptom:** Each `join` and `certificate renew` failed with `the certificate of "meta0" is revoked`.
- **Cause:** The issuer passed on a refusal of its own certificate, which the caller took as final.
- **Fix:** An issuer that cannot read the leader's map answers Unavailable, so the caller tries the next node. Renewals
  need no leader.
- **Test:** `TestRevokedMetadataNodeBlocksNoJoin`.
