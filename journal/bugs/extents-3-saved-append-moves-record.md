# An appender's offsets refer to another open's record

- **Found by** an independent model that tested the fixes of open files.
- **Symptom.** An open appends, and another appends and closes. The first punches its record, or extends the file and truncates it
  after that record. The call affects the other record.
- **Cause.** The fix of clients-5 saves the first record before those calls, which moves it behind the saved one.
- **Fix.** A mount's appenders share one working copy, so their records keep the order of their calls ([appends](../appends.md)).
- **Rejected.** Letting each save first save all earlier appends. One random sequence then lost data, and each `fsync` would wait for other jobs.
- **Test.** In `TestSizeChangesBesideOtherOpens`: `AppenderZeroesItsRecordAfterClosedAppend` and
  `AppenderTrimsToItsRecordAfterClosedAppend`.
