# An administrative call that was refused for its role was not logged

- **Found by:** an independent model that tested access control.
- **Symptom:** `certificate revoke` with a client's credentials left no line in any log.
- **Cause:** The server refused the call before its auditor ran, and the auditor looked only at administrators.
- **Fix:** Refusals for a role or a revocation reach the auditor, which logs those of methods that need the `admin`
  role.
- **Test:** `TestCallRefusedForItsRoleIsLogged`.
