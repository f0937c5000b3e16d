# Cancelling `producer | vulcan put - FILE` could empty FILE

- **Found by** an independent model that tested upgrades and the operator's tools.
- **Symptom.** After SIGTERM to the process group, the file had 0 bytes in 12 of 200 rounds.
- **Cause.** The producer's exit ended the input before the Go runtime had delivered the signal to the context.
- **Fix.** At the end of its input, `put` waits until no such signal is pending or in a handler. The script then passed 400 of 400 rounds.
- **probes-4.** A model that tested the fix found the same with SIGUSR1, SIGUSR2, SIGXCPU and SIGALRM, which the Go runtime ignores. `put -` now fails after them, even if its producer survives.
- **Limit.** A producer that is killed before `put` gets its signal cannot be distinguished from one that has finished.
  Nor can a closed input, which the runtime replaces with `/dev/null`, from Python's `DEVNULL`.
- **Cost.** About 10 ms per `put -`.
- **Final fix.** Release 0.6.0 [replaces this mechanism](../put-of-a-stream.md), which closes the remaining cases.
- **Test.** `TestPutSavesNoIncompleteInput`, `TestPutSavesCompleteInput`.

## Proof of impossibility

Compare `printf part | vulcan put - FILE` with `(printf part; exit 1) | vulcan put - FILE`. In both, the producer can exit and be reaped
by the shell before `put` executes its first instruction. Its exit status then exists only in the shell's memory. `put` inherits a pipe with
the same four bytes, and `pipe_read` (`fs/pipe.c`, Linux 6.12) returns 0 on `!pipe->writers`, which records no cause. The first run must
save, so the second does too.

Checked against Linux's source by a second model.
