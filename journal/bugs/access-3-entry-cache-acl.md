# access-3: `entry_cache` ignored an ACL

**Found by:** an independent model that tested permissions and security.

**Symptom:** A user whom an ACL denied a directory read a file below it in 39 of 40 attempts.

**Cause:** A cached entry skips the search check, and the grant looked only at the parent's mode.

**Fix:** An entry whose parent has an access ACL gets no grant.

**Cost:** Such entries are not cached.

**Test:** `TestCachedPathObeysAnACL`.
