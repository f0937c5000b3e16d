# A lock stayed if its file had left the scope

- **Found by:** an independent model that tested access control.
- **Symptom:** After `quota set` on a subdirectory, a scoped mount could not unlock, and others waited for 70 s.
- **Cause:** The scope check also applied to unlocks and to releases of holds.
- **Fix:** A session may always release its own state.
- **Test:** `TestSessionReleasesItsStateOnAFileThatLeftTheScope`.
