# Most uses of a token were not logged

- **Found by:** an independent model that tested access control.
- **Symptom:** 184 of 300 joins had no `certificate issued` line, and none had one at `log_level = "warn"`.
- **Cause:** The issuer used the process logger, which has a level and a rate limit.
- **Fix:** It uses the logger of administrative calls, which has neither.
- **Test:** `TestTokenUseIsLoggedAtAnyLevel`.
