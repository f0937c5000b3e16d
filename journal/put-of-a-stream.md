# Saving a stream with `put`

**Problem.** `producer | vulcan put - FILE` replaced the file with partial input when the producer died
([upgrades-1](bugs/upgrades-1-cancelled-pipeline-empties-file.md), [commands-1](bugs/commands-1-put-after-ignored-signal.md),
[members-2](bugs/members-2-put-uses-parent-dispositions.md)). A read of a pipe returns 0 once it has no writer, whatever ended that writer.

| Option | Verdict |
| --- | --- |
| Fail if `put` has received a signal too (0.5.0) | Three rounds of fixes still missed SIGPIPE, SIGPROF and real-time signals, and refused complete input. It cost 10 ms per command |
| Relay the input through a child `cat` | Not built. It covers every signal to the process group, but neither an OOM kill of the producer nor its exit with an error |
| Find the producer in `/proc`, and read its exit status | Not built. The shell can have reaped it before `put` starts |
| Run the producer, or compare an expected size, and refuse any other pipe | Chosen. It needs no knowledge of signals |

**Cost.** Scripts with the bare pipeline fail with a usage error, which names both replacements.

**Tests.** `TestPutSavesNoIncompleteInput`, `TestPutSavesCompleteInput`.
