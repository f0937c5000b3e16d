# transfer-6: `link` gave `ENOENT` beside an unlink of another name

**Found by:** an independent model that tested the read fixes.

**Symptom:** Three processes that link one file and unlink their own names got `ENOENT` in 168 of 3,747 links. Release 0.4.0: 4 of
3,189.

**Cause:** Probably a LOOKUP reply already omits a name whose UNLINK reply the kernel has yet to subtract, so the count reaches 0.
Without the fix of saves-11, which lets links share a node again, 14 of 3,049 failed. Disabling the invalidation of outdated
replies changed nothing.

**First fix:** The LOOKUP of a `link` reported one more name. The reply to a concurrent `stat` could still lower the count, and the
extra name caused final-1.

**Fix:** From an UNLINK or a replacing RENAME until its thread has processed the reply, the kernel stores no count below the one
before it. LOOKUP reports that count without an attribute timeout. The GETATTR of a `stat` reports the true count, after an
invalidation that keeps the kernel from storing it. If /proc does not show the thread's progress, this ends after 2 s.

**Cost:** A few reads of /proc per removal of a name of a file that has others.

**Test:** `TestKernelIdentity/LinksBesideUnlinksOfOtherNamesSucceed` and `LinksBesideUnlinksAndStatsSucceed`.

**Later fix:** `TestLinkOfGrowingFileIntoRootWithShortLivedReaders` failed in 6 of 102 runs, and in none of 44 after this fix. By reading, the kernel discards the LOOKUP reply of an unlink
beside a notification, so the node keeps the count 1 from before the link, and the unlink lowers it to 0 under a `link` that already has that node.
An unlink now gets its own node if the shared one may have a count of 1 for a file with more names.
