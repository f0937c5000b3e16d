# An `fcntl` lock ended before its holder's other files were saved

- **Found by** an independent model that recorded requests under faults.
- **Symptom.** A counter under a lock file reached 18 of 24, if the jobs ended with `execve`, or exited with the counter on a second mount.
- **Cause.** The close that ends the lock saved the process's other files only during an exit, and only those of its own mount.
- **Fix.** An exiting process's locks end after its last close, as they already did in a stopping mount. An `execve` that ends an `fcntl`
  lock saves like an exit.
- **Wrong guess.** That `execve` can always be recognized by an address space without code. Newer kernels close the descriptors before they
  replace it, so the mount also reads the system call. The older order was not run.
- **Limit.** After `execve`, files on a second mount are saved in the order of their descriptors, as with explicit closes.
- **Cost.** The locks of an exited process last about 5 ms longer. Lock calls wait for that.
- **Test.** `TestProcessLockEndsAfterEveryCloseOfAnExitOrExecve`

## Resolution in 0.6.0

The limit no longer exists: the unlock waits for the end of the `execve`. The test now puts the file on a second mount for `execve` too.
