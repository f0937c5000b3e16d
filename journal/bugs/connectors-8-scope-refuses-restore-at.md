# `restore --at` failed under a project scope

- **Found by** an independent model that tested the clients and connectors.
- **Symptom.** It gave "permission denied", for root too.
- **Cause.** It read the history of the directories above the project.
- **Fix.** Names above the project are resolved by lookups.
- **Cost.** The path must use the present names of those directories.
- **Test.** `TestScopedMountHasHistoryAndQuotas`
