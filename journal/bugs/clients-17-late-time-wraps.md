# `put` and `Chtimes` wrapped a time after 2262

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** The year 2300 became 1715.
- **Cause.** `UnixNano` overflows.
- **Fix.** They use the mount's clamp.
- **Cost.** None.
- **Test.** `TestChtimesClampsTimes`
