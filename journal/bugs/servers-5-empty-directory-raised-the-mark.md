# servers-5: a start with an empty directory made an intact disk count as old

**Found by:** An independent model that tested the fixes of the servers.

**Symptom:** After the disk was put back, an intact majority stayed down beside one stopped node.

**Cause:** The empty directory raised the high-water mark.

**Fix:** A run writes the mark only once it has logged a Raft term. Before that it has acknowledged nothing. Waiting only for a cluster id failed: a leader that has just lost its majority still invites the empty node.

**Cost:** None.

**Tests:** `TestIntactDiskVotesAfterAStartWithAnEmptyDirectory`.
