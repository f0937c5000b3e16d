# `quota set` missed a directory that was being created

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** About one command in five left a new directory in no project.
- **Cause:** A mkdir across two shards was staged with the old project, and a listing omits staged entries.
- **Fix:** After changing a directory, the walk waits until its shards have decided their staged mutations, and lists it
  then.
- **Cost:** One more read per directory of the walk.
- **Test:** `TestSetQuotaCountsDirectoriesThatAreBeingCreated`.
