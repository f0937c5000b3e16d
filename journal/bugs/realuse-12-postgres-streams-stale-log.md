# realuse-12: PostgreSQL streamed stale log bytes

**Found by** an independent model that ran real programs.

**Symptom.** `pg_receivewal` exited with 0, and its segment had none of 5 rows.

**Cause.** A read-only open shared the server's working copy only if a read-write open already existed.

**Fix.** Every open of a log segment by PostgreSQL shares it. Sharing all its read-only opens was rejected, because that would
read `/proc` at every open on the mount, and would include its libraries.

**Cost.** None.

**Test.** `TestDatabases/PostgresLogReaderSeesLaterWrites`.
