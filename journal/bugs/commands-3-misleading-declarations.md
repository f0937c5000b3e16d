# Two misleading answers of `declare-lost` (open)

- **Found by** an independent model that tested the fixes to commands. Neither loses data, and no fix was tried.
- **A refusal.** A node that was removed seconds before the loss counts as absent. Probably the survivor restarts with a map from before
  the removal. The error says to add that node's address.
- **A success without effect.** If the empty nodes run at new addresses, no leader is elected. The cause was not traced. A declaration
  after a restart at their former addresses recovers all files.
- **Test.** `TestDeclarationIgnoresAJustRemovedNode` and `TestDeclarationRecoversWithEmptyNodesAtNewAddresses`, both expected failures.
