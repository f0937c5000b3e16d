# A capped user's calls held the kernel's locks, and prevented reloads (tenants-9, capped-directory, history-7)

- **Found by** independent models that tested release 0.6.0.
- **Symptom:** Beside 64 jobs of a user with `--calls 20`, another user's rename between unrelated directories took up to 29 s. A `mkdir` in the
  jobs' directory waited likewise, and `vulcan mount --replace` failed after 20 s.
- **Cause:** The requests waited for the cap while the kernel held the mount's rename lock or the directory's lock. A reload needs an instant without any request for a name.
- **Fix:** The kernel holds no lock while it revalidates the directories of a path. A capped caller whose system call will lock a directory waits at such a
  `LOOKUP` and pays for one call (`admitNameChange`). Its next 8 calls do not wait, and those after the first become debt, so the rate still holds.
  While a reload pauses the mount, no call waits (`SuspendCallWaits`).
- **Rejected by reasoning:** Credit for all locked requests: a loop of `mkdirat(fd, name)` sends no other, and would have no cap. A wait for the debt without
  a charge: all waiting jobs would be admitted at once.
- **Cost:** The lookups of a capped user take the long path, and inspect the caller. A create that a lease would have refused can cost one call.
- **What remains:** A call whose paths have no directory that the kernel has cached on this mount, or that cannot be inspected, still waits under the lock.
  So does the lookup of an uncached name, under the directory's shared lock.
- **Tests:** `test/operations/limit_backlog_test.go`, where `TestCapOnCallsDelaysNoOtherUserOfAWorkingDirectory` is an expected failure, and `internal/cluster/limits/admission_test.go`.
