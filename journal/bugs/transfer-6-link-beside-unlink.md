# transfer-6: `link` gave `ENOENT` beside an unlink of another name

**Found by:** an independent model that tested the read fixes.

**Symptom:** Three processes that link one file and unlink their own names got `ENOENT` in 168 of 3,747 links. Release 0.4.0: 4 of
3,189.

**Cause:** Probably a LOOKUP reply already omits a name whose UNLINK reply the kernel has yet to subtract, so the count reaches 0.
Without the fix of saves-11, which lets links share a node again, 14 of 3,049 failed. Disabling the invalidation of outdated
replies changed nothing.

**Fix:** The LOOKUP of a `link` reports one more name, without an attribute timeout: 0 of 4,527. The reply to a concurrent `stat`
can still lower the count, so that part is open.

**Cost:** After a failed `link`, `statx` with `AT_STATX_DONT_SYNC` reports one link too many (final-1).

**Test:** `TestKernelIdentity/LinksBesideUnlinksOfOtherNamesSucceed`; `LinksBesideUnlinksAndStatsSucceed` is an expected failure.
