# A gateway's outdated handle silently undid the writes of its other clients

- **Found by** an independent model that tested the last fixes of the mount. The two variants were found by reading.
- **Symptom:** SMB clients A and B open the file `00` for writing, and A locks bytes 4 to 7. Another mount appends `mm`. A writes `aaaa` at 4 and
  unlocks, and B writes `bbb` at 0. No call fails, and the file is `bbb`. The same happened if A locked or opened after the append. Also, once B's
  disjoint write had merged, A's next write to one of those bytes, or any write after B's truncation to 0, replaced B's whole version.
- **Cause:** the handles are in two groups, which were judged like independent writers of one mount. So a write that covered the old version was a
  rewrite, and the shard accepts any save that has missed only those of its own session.
- **Fix:** a group that has missed only the gateway's own saves applies its write to the newest version, overlapping or not. One that has also missed another
  mount's save merges if it is disjoint, and otherwise gives `EIO` (`checkGroupConflict`). Only a truncation to 0 still replaces the gateway's saves.
- **Rejected:** moving B to the newest copy at its first write. B has the size and the bytes of the old version, so its append at offset 2 would
  silently overwrite `mm`, which gives `EIO` today. Keeping B with A's copy would mix the versions of its download (kernels-10).
- **Cost:** an upload gives `EIO` if another mount has saved the file since its start, and another client of the gateway has written that version. It used
  to replace both.
- **Test:** `TestHandlesOfOneFile/OutdatedOverwriteFails`, `OutdatedLockedWriteFails`, `OutdatedTruncationApplies` and `GroupsWriteInOrder`.
  `TestGatewayUndoesNoAcknowledgedWrite` makes random calls: 7 of its 40 seeds lost a write before the fix, and none of 400 after it.
