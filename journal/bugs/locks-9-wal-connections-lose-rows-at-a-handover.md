# locks-9: short SQLite WAL connections on two mounts lost rows

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** With two writers on each of two mounts, about one run of 4 s in three lost rows or corrupted the database.

**Cause.** That of locks-8, for the `-shm` file. Two of the tester's runs lost one row without a detected second view, but that check
missed short overlaps. With a check inside the mount, at each grant, 45 of 180 runs had two views. Exactly those failed, and two of
them lost one row each.

Reading the code gave a second cause: an open of the log during the mount's takeover got a working copy of its own. No run showed it
without a delay in the takeover. With a delay of 2 s, an insert gave an I/O error.

**Fix.** That of locks-8. An open of a log also joins the working copy of the connections that hold its index. The check for an outdated
index now follows the mount lock, whose reply has the index's newest version.

**Cost.** One pass over the mount's open files for each open of a log.

**Tests.** Those of locks-8, and `TestDatabaseHandover/SecondNodeOfALogSharesItsWorkingCopy`.
