# leases-5: a child's `close` did not save its stores

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** with a later mapping on the mount, that `close` returned 0 and saved nothing. After the fix of refused-writeback-errno it also
  hid a quota's refusal.
- **Cause:** the kernel wrote the pages back through the later handle, so the child seemed unrelated to its own.
- **Fix:** unsaved stores count for every handle of the working copy that may have a mapping.
- **Cost:** the `close` of any child then saves those stores, as it already did with one mapping.
- **Test:** `TestMappedWorkers/ChildCloseSavesItsStores`.
