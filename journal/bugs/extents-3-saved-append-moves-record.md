# An appender's offsets refer to another open's record (partly open)

- **Found by** an independent model that tested the fixes of open files.
- **Symptom.** An open appends, and another appends and closes. The first punches its record, or extends the file and truncates it
  after that record. The call affects the other record.
- **Cause.** The fix of clients-5 saves the first record before those calls, which moves it behind the saved one.
- **Fix.** That fix is undone for a hole punch after appends of the same mount. It stays for extensions and for appends of other mounts,
  because the closed append was lost without it, whatever the offsets.
- **Rejected.** Letting each save first save all earlier appends. One random sequence then lost data, and each `fsync` would wait for other jobs.
- **Test.** In `TestSizeChangesBesideOtherOpens`: `AppenderZeroesItsRecordAfterClosedAppend`, and the expected failure
  `AppenderTrimsToItsRecordAfterClosedAppend`.
