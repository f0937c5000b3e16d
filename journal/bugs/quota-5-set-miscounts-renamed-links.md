# `quota set` miscounted links that were being renamed

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** A nested project missed files whose links were all in its tree. The new test also showed that it took
  files with a link outside.
- **Cause:** The walk counted each sighting of a link, and could miss a renamed link or see it twice.
- **Fix:** The shards record every rename with its names. After the walk, the command replays them up to one instant,
  and confirms each link by a lookup or a later rename.
- **Rejected or failed:** Repeating the walk gives no exact count while the renames go on.
- **Cost:** From format 3, one record per rename while a quota command runs. A few reads per shared file.
- **Test:** `TestSetQuotaCountsLinksThatAreBeingRenamed`.
