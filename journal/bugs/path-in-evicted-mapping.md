# A mount that reads a path from its own mapping: not reproduced

- **Found by** an independent model that reviewed the code.
- **Suspicion:** the mount reads a caller's path from an evicted page of one of its own files, is killed during that READ, and never exits.
- **Attempt:** three jobs opened a file by a path in such a mapping, each beside a thread that kept evicting the page. In 15 kills of the mount, it and all jobs exited. Whether a kill met such a READ was not observed.
- **Conclusion:** no change. The watchdog aborts the connection, and so does the next start if the watchdog was killed too.

## Release 0.6.0

Unchanged. The suspected wait ends with the connection, so it can cost time, but cannot give a wrong result.
