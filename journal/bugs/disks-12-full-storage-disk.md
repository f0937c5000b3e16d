# disks-12: a disk that another program filled stopped its node

**Found by:** an independent model that tested disk and restart faults.

**Symptom:** `gc run` did not return and freed nothing, and a restart ended with `panic: MANIFEST flush failed`.

**Cause:** The index must write a checkpoint before any space is freed, and a manifest before it opens.

**Fix:** Each disk has a reserve file, which the store deletes when the index meets `ENOSPC` and allocates again once there is
space. It is released only on demand, because a program that keeps writing would take it. If the disk is still full after that,
the start returns the error instead of a panic.

**Cost:** Up to 8 MiB per disk.

**Test:** `TestStoreFreesSpaceAndRestartsOnADiskThatAnotherProgramFilled`.
