# Hard links ignored `fs.protected_hardlinks`

- **Found by:** an independent model that checked the documented limits.
- **Symptom:** A user linked another user's read-only or setuid file.
- **Cause:** The shards required only read access, so that pipelines could link their inputs.
- **Fix:** The client sends its machine's setting with each link, and from format 3 the shard applies the rule of Linux.
- **Cost:** Pipelines that link other users' read-only files need the setting off, as on a local disk.
- **Test:** `TestAccessRules/HardLinksAreProtectedAsOnLocalDisk`.
