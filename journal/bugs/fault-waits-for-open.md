# A page fault raised `SIGBUS` beside an open, a truncation and a write

- **Found by** the model that fixed write-before-mapping.
- **Symptom:** eight workers each opened, sized, wrote and mapped one file. In about 2% of runs all stalled for 15 s, and one got `SIGBUS`.
- **Also found by** an independent model that tested threads (threads-4): beside opens with `fchown` and a cached write, as in SQLite's
  WAL mode, a `pread` gave `EIO` after 5 s. Its script passes with this fix.
- **Cause,** from a trace and stacks: an open announces its size to the kernel, and after a truncation first waits for the inode's lock. A
  direct write held that lock and waited for a page. The READ of that page waited for the open's announcement, and timed out three times.
- **Fix:** a READ waits for no announcement that only opens have requested.
- **Test:** `TestMappedWorkers/FaultsBesideOpensAndTruncations`.
