# A mount's own pause made its calls time out

- **Found by** a model that examined [a failed test](open-at-session-expiry.md).
- **Symptom:** after `SIGSTOP` for longer than `client.timeout`, the opens in flight gave `EIO` on a healthy cluster. Release 0.4.0 did so too.
- **Cause:** the monotonic clock runs during a pause, so the timers fired before the waiting answers were read.
- **Fix:** mounts and file commands check the clock every 250 ms, and count at most 500 ms of a gap against `client.timeout`
  (`ctxtime/pause.go`). Leases and sessions still count all of it. Servers, and programs that use the Go API, are unchanged.
- **Limit:** a change in flight can still give `EIO` if the session has expired, because its stored result is gone.
- **Cost:** four timer wake-ups per second.
- **Tests:** `TestPauseOfAMountDoesNotCountAgainstItsTimeout`, `TestRunningTimeoutExcludesAPause`.
