# recovery-2: a follower of a log with appenders on several mounts gets `ESTALE` (open)

**Found by:** An independent model that checked recorded calls against the promises.

**Symptom:** Without any fault, 4 of 6,278 calls gave `ESTALE`. In 0.4.0 such a reader stalled without an error.

**Cause:** The remainder of documented-6. A mount shows unsaved appends to its readers until its appender has met another mount's append. That first remote append takes the offset of bytes that a reader has seen.

**Not fixed:** It was found minutes before the release, and no fix was attempted. Detecting remote appends through readers too would only narrow the window. Closing it needs a save of every append that has a reader.

**Test:** `TestUnsavedExtensions/FollowerSeesFirstRemoteAppend`, expected to fail.
