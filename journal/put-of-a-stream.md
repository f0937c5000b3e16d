# Saving a stream with `put`

**Problem.** `producer | vulcan put - FILE` replaced the file with partial input when the producer died
([upgrades-1](bugs/upgrades-1-cancelled-pipeline-empties-file.md), [commands-1](bugs/commands-1-put-after-ignored-signal.md),
[members-2](bugs/members-2-put-uses-parent-dispositions.md)). A read of a pipe returns 0 once it has no writer, whatever ended that writer.

| Option | Verdict |
| --- | --- |
| Fail if `put` has received a signal too (0.5.0) | Three rounds of fixes still missed SIGPIPE, SIGPROF and real-time signals, and refused complete input. It cost 10 ms per command |
| Relay the input through a child `cat` | Chosen for a bare pipe. It covers every fatal signal to the process group after its start: `attach_pid` puts the newest member first, and `__kill_pgrp_info` signals in that order |
| Find the producer in `/proc`, and read its exit status | Not built. The shell can have reaped it before `put` starts |
| Run the producer, or compare an expected size | Added as `--command` and `--size`. Only these detect a producer that fails alone |
| Refuse any other pipe | Built and reverted: it broke every script with the documented pipeline |

**Cost.** One more copy through a pipe. The Go runtime resets an inherited `SIG_IGN` for most signals, so the relay also dies of a
SIGUSR1 that the job ignores. `put` then fails with that signal's name.

**Tests.** `TestPutSavesNothingAfterASignalToThePipeline`, `TestPutSavesNoIncompleteInput`, `TestPutSavesCompleteInput`.
