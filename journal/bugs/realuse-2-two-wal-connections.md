# realuse-2: two WAL connections of one process lost most rows

**Found by** an independent model that ran real programs.

**Symptom.** 60 commits succeeded, and 4 rows remained.

**Cause.** That of realuse-1. In WAL mode the second connection never locks the database, so each checkpointed into a private
working copy.

**Fix.** That of realuse-1.

**Cost.** None.

**Test.** `TestDatabases/TwoWALConnectionsOfOneProcessKeepAllRows`.
