# A long `lease_duration` makes changes fail after a client dies

- **Found by** a review of the journal.
- **Symptom.** Above an eighth of `client.timeout`, a change that waits for a dead holder's lease gives `EIO`. The defaults are a sixtieth.
- **Cause.** The leader must wait out the lease, and the client's timeout does not depend on the servers' setting.
- **Fix.** A metadata node caps the duration at 6 s, so its longest lease ends 12 s before the default timeout. A shorter lease is always safe.
- **Rejected.** Refusing larger values would stop nodes whose configuration works today.
- **Cost.** More renewals where a larger value was set. Leases from before the upgrade are still waited out. A `client.timeout` that was
  lowered below eight lease durations still ends the wait with `EIO`.
- **Test.** `TestDeadHolderDelaysAChangeForLessThanTheClientTimeout`
