# `put -` discarded complete input after a signal that the job ignored

- **Found by** an independent model that tested the fixes to commands.
- **Symptom.** `trap '' USR1; producer | vulcan put - FILE` failed after SIGUSR1. Six other signals still saved partial input.
- **Cause.** The fix of probes-4 disregarded the inherited disposition, and listed only four signals.
- **Fix.** `put` disregards those of the signals that its parent ignores. Its own disposition is not available, because the Go runtime
  overwrites it. SIGXFSZ, SIGVTALRM, SIGIO and SIGPWR now fail `put` too.
- **Open.** SIGPIPE and SIGPROF. A closed connection raises SIGPIPE too, and the runtime does not pass SIGPROF to `os/signal`.
- **Cost.** One read of `/proc` per start. `put` still fails if only the producer handles or ignores the signal.
- **Final fix.** Release 0.6.0 [replaces this mechanism](../put-of-a-stream.md), which closes the cases that saved partial input.
  A signal that the job ignores fails a bare `put -` again, with an error that names it. `--command` and `--size` are unaffected.
- **Test.** `TestPutSavesNoIncompleteInput`, `TestPutSavesCompleteInput`.
