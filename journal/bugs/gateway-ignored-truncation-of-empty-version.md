# A gateway ignored `ftruncate(0)` of a handle on an empty version

- **Found by** an independent model that tested the fix of [last-1](last-1-gateway-lock-leaves-writer-behind.md).
- **Symptom:** a handle opens an empty file, and another mount appends `OLDOLD`. `ftruncate(0)` succeeds and changes nothing. A write of `new` then
  gives `newOLD`. It was shown on the gateway's mount, not through Samba.
- **Cause:** a gateway's handle does not follow the newest version before its first change. The truncation of its empty copy was no rewrite and changed
  no range, so it merged with anything.
- **Fix:** that truncation reads the newest state, and is a rewrite if the file is nonempty. `checkGroupConflict` admits it like any other truncation to 0.
- **Rejected:** a rewrite in every case. A handle that has truncated a file which was still empty would replace the later saves of other mounts.
- **Elsewhere:** an ordinary mount's or Go client's handle that had read its empty version merged in the same way, and now has the same rule
  (`TestContract/*/TruncationRemovesEarlierSaves`).
- **Cost:** one refresh for each such truncation.
- **Test:** `TestHandlesOfOneFile/EmptyVersionIsTruncated`.
