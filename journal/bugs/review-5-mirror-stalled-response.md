# A stalled response blocked a mirror command for ever

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** A push hung with its lock, and so did the timer.
- **Cause.** The transport limited the wait for headers, but not for a body.
- **Fix.** A connection that transfers nothing for a minute fails, and the request is repeated. The manual runs the push in a unit of its
  own, so it neither delays snapshots nor depends on their exit code.
- **Cost.** One deadline update for each read and write.
- **Test.** `TestMirrorRepeatsRequestsWhoseResponsesStall`
