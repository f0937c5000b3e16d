# Two misleading answers of `declare-lost`

- **Found by** an independent model that tested the fixes to commands. Neither loses data.
- **A refusal.** A node that was removed seconds before the loss counts as absent. Probably the survivor restarts with a map from before
  the removal. The error says to add that node's address.
- **A success without effect.** If the empty nodes run at new addresses, no leader is elected. The cause was not traced. A declaration
  after a restart at their former addresses recovers all files.
- **Fix.** The command repeats its declaration until every group has a leader, and fails with the remedy after 30 s. The refusal stays:
  a survivor that lacks the removal cannot know that the absent node has no newer commits.
- **Test.** `TestDeclarationFailsUnlessLeadersFollow` and `TestDeclarationAsksForANodeWhoseRemovalIsLost`.
- **Cause of the second, traced later by reading.** A replica continues without a majority only once a node has answered without a replica at the address of each lost voter
  (`lacksMajority`). That shows that the lost nodes no longer run. An empty node elsewhere shows nothing, and registers as a new node. Without that evidence, a declaration
  during a partition would fork the group, so the requirement stays.
