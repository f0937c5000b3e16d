# A restore drill at a member's address stopped the cluster

- **Found by:** the developer who fixed runbooks-4.
- **Symptom:** The other metadata nodes exited.
- **Cause:** The fix of runbooks-4 took any later restore for a replacement.
- **Fix:** A node exits only if most of its storage nodes send heartbeats to that restore. A storage node or mount that has seen
  no restore, and finds several at its start, uses the one with most of its storage nodes. If that is ambiguous, it waits and logs why.
- **Cost:** An unresponsive metadata node delays such a start by 1 s. Servers may call `GetStatus`.
- **Test:** `TestTrialRestoreAtAMemberAddressDoesNotStopTheCluster`.
