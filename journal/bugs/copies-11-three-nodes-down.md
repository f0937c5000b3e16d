# copies-11: Saves hung while history filled the running nodes

**Found by:** an independent model that tested the fixes of mounts on files, cached entries and the history budget.

**Symptom:** With three of six storage nodes down, overwrites of one 3 MiB file stopped after 29 saves. Release 0.4.0 trimmed
history.

**Cause:** Down nodes were ignored only while the cluster was marked full, and three of them prevented that mark.

**Fix:** They are also ignored while the running nodes have less than their write reserve.

**Cost:** History is trimmed in that state even without a writer. With one full disk beside a down node of its rack, 13 and 18 of
20 revisions went, against 3 in 0.4.0.

**Test:** `TestFullRunningNodesTrimWhileDownNodesPreventTheFullMark`.
