# Two misleading answers of `declare-lost`

- **Found by** an independent model that tested the fixes to commands. Neither loses data.
- **A refusal.** A node that was removed seconds before the loss counts as absent. Probably the survivor restarts with a map from before
  the removal. The error says to add that node's address.
- **A success without effect.** If the empty nodes run at new addresses, no leader is elected. The cause was not traced. A declaration
  after a restart at their former addresses recovers all files.
- **Fix.** The command repeats its declaration until every group has a leader, and fails with the remedy after 30 s. The refusal stays:
  a survivor that lacks the removal cannot know that the absent node has no newer commits.
- **Test.** `TestDeclarationFailsUnlessLeadersFollow` and `TestDeclarationAsksForANodeWhoseRemovalIsLost`.
