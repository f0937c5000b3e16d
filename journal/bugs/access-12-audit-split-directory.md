# Audit records of a split directory were wrong

- **Found by:** an independent model that tested access control.
- **Symptom:** Refusals named a hidden partition, and a successful deletion also had a `refused` line.
- **Cause:** The visible directory came from the response, which an error lacks. The redirect to a partition counted as
  a refusal.
- **Fix:** The request names the visible directory, and redirects are not logged.
- **Test:** `TestAuditRecordsNameASplitDirectory`.
