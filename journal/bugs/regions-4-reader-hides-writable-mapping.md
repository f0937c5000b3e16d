# regions-4: a read-only open hid a writable mapping

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** if the process also had a read-only open, the `EIO` of write-before-mapping became a silent loss of stores again.
- **Cause:** the fix of leases-2 attributed one mapping of any kind to each read-only open.
- **Fix:** such an open accounts only for a read-only mapping.
- **Test:** `TestMappedWorkers/ReaderHidesNoWritableMapping`.
