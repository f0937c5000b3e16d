# Cancelling `producer | vulcan put - FILE` could empty FILE

- **Found by** an independent model that tested upgrades and the operator's tools.
- **Symptom.** After SIGTERM to the process group, the file had 0 bytes in 12 of 200 rounds.
- **Cause.** The producer's exit ended the input before the Go runtime had delivered the signal to the context.
- **Fix.** At the end of its input, `put` waits until no such signal is pending or in a handler. The script then passed 400 of 400 rounds.
- **Limit.** A producer that is killed before `put` gets its signal cannot be distinguished from one that has finished.
- **Cost.** About 10 ms per `put -`.
- **Test.** `TestPipelineReaderReportsNoEndOfInputAfterASignal`
