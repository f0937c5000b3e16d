# `--archive` lacked the refusals of the plain commands (gateways-19, gateways-20)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `put --verify FILE /absent/` created a file of that name. Write-protected files and devices were replaced.
- **Cause:** the migration has its own copy code, which dropped the slash and renamed without a check.
- **Fix:** it refuses those cases. The check is not shared with the plain commands, whose two versions work on other types and also follow links.
- **Cost:** one lookup per file that is copied into an existing directory.
- **Test:** `TestMigration/ProtectedDestinations`.
