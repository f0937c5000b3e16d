# `quota remove` left a file of the enclosing project without a quota

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** A file whose only link was elsewhere in the enclosing project counted against nothing.
- **Cause:** Files that remained after the walk went to no project, without a search for their links.
- **Fix:** If files remain, the command walks the enclosing project for them.
- **Rejected or failed:** Giving it all of them would extend its scope to files that are linked only elsewhere.
- **Cost:** That walk.
- **Test:** `TestRemoveQuotaFindsLinksInTheEnclosingProject`.
