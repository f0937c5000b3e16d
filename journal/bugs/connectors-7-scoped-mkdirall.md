# `MkdirAll` of an existing project directory gave `EACCES` under its scope

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** `put -r` onto the project directory copied nothing.
- **Cause:** The scope refused the create in the parent before the shard could answer `EEXIST`.
- **Fix:** The Go API looks the name up after such a refusal. `O_RDONLY|O_CREATE` opens an existing file under a
  read-only scope.
- **Test:** `TestScopedCreateFindsExistingName`.
