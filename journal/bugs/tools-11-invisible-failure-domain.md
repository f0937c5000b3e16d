# tools-11: invisible characters split one rack into three failure domains

**Found by:** an independent model that tested the operator's tools.

**Symptom:** With a trailing or no-break space in `failure_domain`, one rack held all copies of 13 of 100 files under a healthy
status.

**Cause:** Only `vulcan join` checked the name.

**Fix:** Every server checks it at its start.

**Cost:** A server with such a name does not start until the file is corrected.

**Test:** `TestServerRefusesAFailureDomainWithInvisibleCharacters`.
