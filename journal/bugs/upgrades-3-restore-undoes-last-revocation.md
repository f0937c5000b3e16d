# A restore undid a revocation from the last second

- **Found by** an independent model that tested upgrades and the operator's tools.
- **Symptom.** All servers stopped within 1 s of `certificate revoke`. After the restore, the revoked client deleted a file.
- **Cause.** A restore keeps only the revocations in the servers' own files, which a 1 s poll wrote.
- **First fix.** Each server writes its file as soon as it learns a name, and the control leader did so before it replied. That waited for no other
  server and for at most 2 s, so a slow or lost disk of the leader still lost the revocation.
- **Fix.** The leader asks every metadata and storage node to store the name. It waits up to 20 s for two of them, and 2 s more for the rest.
  With fewer than two, the name is revoked and the command fails.
- **Rejected.** A majority of the metadata nodes: a restore follows the loss of exactly those.
- **Limit.** A server of 0.6.0 lacks the call, and counts as a copy although it writes its file only on receiving the map. So does one that refuses a leader whose own name is revoked.
- **Cost.** One call per server and revocation, and 2 s while a server hangs. With one metadata node and no running storage node, the command fails.
- **Tests.** `TestRevocationSurvivesAnImmediateKillAndRestore`, `TestRevocationSurvivesTheLossOfTheControlLeader`
