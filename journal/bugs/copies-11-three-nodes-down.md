# copies-11: Saves hung while history filled the running nodes

**Found by:** an independent model that tested the fixes of mounts on files, cached entries and the history budget.

**Symptom:** With three of six storage nodes down, overwrites of one 3 MiB file stopped after 29 saves. Release 0.4.0 trimmed
history.

**Cause:** Down nodes were ignored only while the cluster was marked full, and three of them prevented that mark.

**Fix:** They are also ignored while the running nodes have less than their write reserve.

**Cost:** None.

**Test:** `TestFullRunningNodesTrimWhileDownNodesPreventTheFullMark`.
