# A read returned the zeros of a record that had just been freed

- **Found by** a run at [full size](../slow-machines-at-full-size.md), in which one fetch of repair had a wrong hash without a disk fault.
- **Cause:** a read looks up its record and then reads it without a lock. If repair drops the copy and compaction punches its hole in between, the read succeeds
  with zeros. Every receiver verifies the bytes, so the effect was a false report of corruption and a fetch from another holder. The run's logs do not prove that this
  was its case.
- **Fix:** a read that spans a punch looks its block up again.
- **Cost:** two atomic loads per read.
- **Test:** `TestReadReturnsNoZerosOfARecordThatIsFreedMeanwhile`.
