# Short commands escaped the cap on bytes

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** A loop of `vulcan put` ran at 39 times the cap.
- **Cause:** A transfer is charged when it begins, and the debt ended with the process.
- **Fix:** A command waits for its debt before it exits, unless it is interrupted. `Client.Close` does not, because it has no context that could end
  the wait.
- **Cost:** A capped command exits later. A short program of the Go API still escapes.
- **Test:** `TestShortCommandsObeyTheCapOnBytes`.
