# A capped process with a dirty mapping outlived SIGKILL

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** The exit took the dirty bytes divided by the cap, without a bound.
- **Cause:** The kernel's writeback waited for the cap, and no signal interrupts it.
- **Open.** A writeback that is charged without waiting was built and removed: stores and `fsync` then reached 22 MiB/s under a cap of 2 MiB/s, and with a
  cap on the client, another user's write of 1 byte waited 31 s for the debt. Untried: credit only once every process of the mapping has been killed.
- **Test:** `TestCapOnBytesDoesNotDelayTheExitOfAKilledMapper`, an expected failure.
