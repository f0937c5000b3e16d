# Partly fixed: an open without a mapping got `EIO` (leases-2)

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** a process rewrote a file through one open and stored through the mapping of another. The first one's `close` failed.
- **Cause:** the fix of write-before-mapping attributed each surplus line of `/proc/PID/maps` to the writer.
- **Fix:** the parts of a split mapping count once, and read-only opens account for a read-only mapping each.
- **Remains:** an open that is mapped twice has the same lines as two mapped opens. There the error prevents a silent loss of stores.
- **Test:** `TestMappedWorkers/UnmappedOpenOfAMappingProcessWins`, with an expected failure for what remains.

## Release 0.6.0

The error is now the rule, and depends on no count of mappings: that save would undo saved stores. The test is
`TestMappedWorkers/UnmappedOpenUndoesNoStores`.
