# `declare-lost` missed a stopped node at the survivor's former address

- **Found by** an independent model that tested the fixes to commands.
- **Symptom.** A replaced node returned at a new address while its successor, which had its former one, was down. The declaration
  succeeded, and lost 32 of 32 saved files.
- **Cause.** The command did not count a running node's former address as absent. Membership files had no node ids to tell the two nodes apart.
- **Fix.** They now have ids. The address counts as absent unless every node that lists it has the running node's id for it.
- **Cost.** One field in that file and two in a response. With a file of an earlier build, a moved survivor's former address must be declared too.
- **Test.** `TestDeclarationWaitsForASuccessorAtTheSurvivorsFormerAddress`
