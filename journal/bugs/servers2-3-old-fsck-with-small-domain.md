# servers2-3: `fsck` of 0.6.0 reports intact coded files as degraded or lost

- **Found by** an independent model that tested the fix of coding-5 with commands of 0.6.0.
- **Symptom:** with a failure domain that is far smaller than the others, the old command reported 16 to 20 of 48 healthy files as degraded, and 8 as lost while a rack was down.
- **Cause:** it ignores `is_stripe_limited`, so it does not ask every owner of a stripe.
- **Not fixed:** the old command opens no session, and its requests equal those of the new one, so a server cannot refuse it without a new request field.
  It changes no data. The upgrade steps require the new command on a coded cluster.
