# review-6: a second connection missed a commit in a large database too

**Found by** an independent model that reviewed the design.

**Symptom.** Two connections to a database of 2 MB were opened at different versions. The second counted 4 of 5 rows.

**Cause.** That of realuse-1. Connections to a large database share a working copy only if they open the same version.

**Fix.** That of realuse-1. Dropping the size threshold would not have sufficed.

**Cost.** None.

**Test.** `TestDatabases/SecondSQLiteConnectionSeesEachCommit`.
