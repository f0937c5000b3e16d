# An appender's hole punch blocked a large append for 10 s

- **Found by** an independent model that tested the fix of extents-6, which caused it. No release has it.
- **Cause.** The punch held the mutex of appends while it waited for the rest of an append. After the timeout it saved half a record.
- **First fix.** Punches got their own mutex.
- **Further symptoms.** Without an open reader there is no delay, but another mount's append split a record in 2 of 3 runs, also before
  the fix of extents-6. With a reader and records of 2.5 MB, 2 of 4 runs lost records without an error, as did 3 of 3 before that fix.
  Without punches, 0 of 3 did.
- **Their fix.** A punch made its copy's save replace the file, with any later appends. Now a punch waits for running appends and saves them,
  and the next append first saves the punch. One mutex orders both ([appends](../appends.md)).
- **Test.** `TestHolePunchDoesNotBlockALargeAppend`, `TestConcurrentAppends/LockingAppendersLoseNothingBesideHolePunches`.
