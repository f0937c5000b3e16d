# `put -` ignored SIGTERM while it waited for input

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** It exited with 0 at the end of the input, and left an empty file.
- **Cause.** The read of stdin did not watch the context.
- **Fix.** A goroutine copies stdin into a pipe that the context closes. `cat` had the same fault with a blocked stdout.
- **Cost.** One more copy in memory.
- **Test.** `TestCancelledPutDoesNotWaitForInput`
