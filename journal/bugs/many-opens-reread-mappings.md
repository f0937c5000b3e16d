# Concurrent `O_RDWR` opens of one file reread the same process's mappings

- **Found by** an independent model, as a lead.
- **Symptom:** 300 opens by the threads of one process, on three mounts, cost the mounts 46 CPU seconds, against 4 with `O_WRONLY`.
- **Cause:** Each open looks for a mapping of each earlier open. For each, it read `/proc/PID/maps` of the opener's thread and of its process, and that
  file has lines for every thread's stack. The work was cubic, and 84% of the profile.
- **Fix:** One search reads each process once (`procfs.MappingSearch`), and skips lines without the inode number. A thread that has exited or
  hides its mappings decides nothing about its process. The same run costs 7.7 CPU seconds (one run each, on a loaded machine).
- **What remains:** Each open still reads the mappings of every process that has the file open, so the total is quadratic.
- **Test:** `TestMappingSearchReadsEachProcessOnce`.
