# disks-4: a damaged last record emptied a file and stopped its shard

**Found by:** An independent model that tested disk faults.

**Symptom:** With one node down and one paused, a flipped bit or a zeroed last page on the third made a saved file read as empty. The shard then failed permanently.

**Cause:** Those of disks-1 and disks-3: the replica voted after 0.6 s without the witness.

**Fix:** No timeout ends the wait after an invalid last record. The high-water mark reveals a zeroed tail. Opening the log used to overwrite the invalid bytes, so a second crash would have erased the evidence; it now keeps them until the suspicion is logged.

**Tests:** `TestN6DamagedLastRecordDoesNotVote`.
