# A second or renamed PostgreSQL server corrupted its data

**Found by** the project's own notes, which had it as a caveat.

**Symptom.** A server on a second mount deleted the first one's pid file and started. The processes of a server with another
command name did not see each other's writes.

**Cause.** PostgreSQL checks the pid only on its own machine. The mount knew it only by two command names.

**Fix.** The mount locks `postmaster.pid` for as long as its creator runs, and other mounts refuse to delete it. The creator and
its descendants of the same name count as PostgreSQL.

**Cost.** A server whose mount loses its session is fenced, and must be restarted.

**Test.** `TestDatabases/PostgresServerIsKnownByItsPIDFile`.
