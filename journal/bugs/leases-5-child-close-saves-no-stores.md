# Open: a child's `close` does not save its stores (leases-5)

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** with a later mapping on the mount, that `close` returned 0 and saved nothing. After the fix of refused-writeback-errno it also
  hid a quota's refusal.
- **Cause:** the kernel wrote the pages back through the later handle, so the child seemed unrelated to its own.
- **Failed attempt, undone:** unsaved stores counted for every handle of the working copy that may have a mapping. The `close` of any child
  then published other processes' unfinished stores (regions-3).
- **Partial fix:** that rule applies only to a working copy that has failed, so the `close` reports the refusal.
- **Tests:** `TestRefusedWritesBesideMappings/ChildCloseReportsDroppedStores`, and the expected failure
  `TestMappedWorkers/ChildCloseSavesItsStores`.
