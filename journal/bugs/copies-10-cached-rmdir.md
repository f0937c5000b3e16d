# copies-10: With entry_cache, a contested rmdir gave ESTALE

**Found by:** an independent model that tested the fixes of mounts on files, cached entries and the history budget.

**Symptom:** `rmdir` failed in 4 of 20 calls while another mount replaced the directory. Release 0.4.0 did not.

**Cause:** The kernel repeats a call once. The mount used that repetition to skip the wait for a cached entry, so none was left
for the refusal by the shard.

**Fix:** `rmdir` no longer skips the wait.

**Cost:** With `entry_cache`, `rmdir` of a directory in constant use waits for the kernel's timeout, as it does from other mounts.

**Test:** `TestRmdirOfACachedDirectorySurvivesItsReplacement`.
