# A locked write on a gateway left another writer on the old version

- **Found by** an independent model that tested the last fixes of the mount.
- **Symptom:** SMB clients A and B open the file `00` for writing, and A locks bytes 4 to 7. Another mount appends `mm`. A writes `aaaa` at 4 and
  unlocks, and B writes `bbb` at 0. No call fails, and the file is `bbb`. Release 0.6.0 does the same.
- **Cause:** by reading, `listUnlockedSharersLocked` leaves B on the old version, so its write counts as a rewrite.
- **Fix:** none; the bug is open. Untried: move such a handle to the newest copy at its first write.
- **Cost:** none.
- **Test:** none.
