# With `--json`, stderr had plain text

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** The failures of a `restore` and some usage errors were text. So were messages of `token` and `demo`.
- **Cause.** They were printed directly, or the parser had stopped before the flag.
- **Fix.** The results have `failures` and `record_error`, and an invalid command line is searched for the flag. `example_path` got its
  exact bytes too.
- **Cost.** None.
- **Test.** `TestJSONOutputHasNoText`
