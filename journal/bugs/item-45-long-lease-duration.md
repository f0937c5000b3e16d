# A long `lease_duration` makes changes fail after a client dies

- **Found by** a review of the journal.
- **Symptom.** Above an eighth of `client.timeout`, a change that waits for a dead holder's lease gives `EIO`. The defaults are a sixtieth.
- **Cause.** The leader must wait out the lease, and the client's timeout does not depend on the servers' setting.
- **Not fixed.** No fix was built. Refusing such values would stop configurations that work with a longer `client.timeout`. The result is an
  error, never a wrong answer.
- **Test.** The expected failure `TestDeadHolderDelaysAChangeForLessThanTheClientTimeout`
