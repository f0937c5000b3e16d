# disks-13: two rolled-back nodes refused each other

**Found by:** An independent model that tested disk faults.

**Symptom:** `status` was healthy, but no save succeeded once the third node stopped.

**Cause:** The envelope of a refused node was dropped together with the report in it. Accepting both reports would have deleted a majority of the replicas.

**Fix:** A report no longer deletes anything, so it is accepted from a refused node too.

**Tests:** `TestN6NodesThatAreEachOthersOnlyWitnessAcceptTheReports`.
