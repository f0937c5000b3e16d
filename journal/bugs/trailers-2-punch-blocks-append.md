# An appender's hole punch blocked a large append for 10 s

- **Found by** an independent model that tested the fix of extents-6, which caused it. No release has it.
- **Cause.** The punch held the mutex of appends while it waited for the rest of an append. After the timeout it saved half a record.
- **Fix.** Punches have their own mutex.
- **Test.** `TestHolePunchDoesNotBlockALargeAppend`.
