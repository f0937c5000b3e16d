# `declare-lost` missed a stopped node at the survivor's own address

- **Found by** an independent model that tested the fix of commands-2.
- **Symptom.** A replaced node returned at its address while its successor, which had taken that address, was down. The declaration
  succeeded, and lost 32 of 32 saved files.
- **Cause.** The command counted an address as present whichever node answered there.
- **Fix.** The address counts as absent if a running node has another id for it. Unknown ids, as in a file of an earlier build, cause no refusal.
- **Failed attempt.** That comparison alone had no effect: an empty peer reset the id to 0 when the survivor's outdated map disagreed with its
  membership file. It now records the disagreement.
- **Cost.** The command also refuses if the other node is retired, until the operator declares that address too.
- **Test.** `TestDeclarationWaitsForASuccessorAtTheSurvivorsAddress`
