# regions-3: an idle process's child published another's stores

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** `system("true")` in a process with an idle `O_RDWR` descriptor saved another process's unfinished stores.
- **Cause:** the fix of leases-5 counted unsaved stores for every handle that may have a mapping.
- **Fix:** that rule applies only if the copy cannot be saved. This reopens leases-5.
- **Test:** `TestMappedWorkers/UnrelatedChildSavesNoStores`.
