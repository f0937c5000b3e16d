# Copies included the temporary names of a running `put`

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** `clone` and `get -r` kept `.vulcan-copy-` files, or failed when one disappeared.
- **Cause.** Only `restore` skipped these names.
- **Fix.** `clone`, `put` and `get` skip them too, and `get` uses the same prefix.
- **Cost.** None.
- **Test.** `TestCopiesOmitTemporaryNamesOfRunningPut`
