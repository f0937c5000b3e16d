# connectors-11: In the Go API, `Close` undid `Chtimes`

**Found by:** an independent model that tested the Go API and the gateway.

**Symptom:** `Create`, `Write`, `Chtimes`, `Close` left the current time.

**Cause:** Unlike a mount, the client did not tell its working copies of the change.

**Fix:** It calls `File.ObserveChanges` too.

**Cost:** None.

**Test:** `TestCloseKeepsChtimesAfterTheLastWrite`.
