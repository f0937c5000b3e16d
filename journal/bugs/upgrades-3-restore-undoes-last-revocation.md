# A restore undid a revocation from the last second

- **Found by** an independent model that tested upgrades and the operator's tools.
- **Symptom.** All servers stopped within 1 s of `certificate revoke`. After the restore, the revoked client deleted a file.
- **Cause.** A restore keeps only the revocations in the servers' own files, which a 1 s poll wrote.
- **Fix.** Each server writes its file as soon as it learns a name, and the control leader does so before it replies.
- **Limit.** The reply waits for no other server, and for at most 2 s. A failed write is logged and repeated.
- **Cost.** One synchronous write per revocation.
- **Test.** `TestRevocationSurvivesAnImmediateKillAndRestore`
