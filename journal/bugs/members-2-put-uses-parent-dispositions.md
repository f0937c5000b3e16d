# `put -` uses its parent's signal dispositions

- **Found by** an independent model that tested the fix of commands-1.
- **Symptom.** A signal to the pipeline saves partial input if only the parent ignores it, as Python does SIGXFSZ, or if it is a real-time signal.
  `put` refuses complete input if only the job ignores the signal. That refusal came with the fix of probes-4.
- **Cause.** The Go runtime overwrites the inherited dispositions, so `put` reads those of its parent. It does not subscribe to real-time signals.
- **Fix.** None was tried. A revert would save partial input after every SIGUSR1, which is worse than the refusal.
- **Final fix.** Release 0.6.0 [replaces this mechanism](../put-of-a-stream.md), which closes the remaining cases.
- **Test.** `TestPutSavesNoIncompleteInput`, `TestPutSavesCompleteInput`.
