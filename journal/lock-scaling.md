# Locks with many waiters, ranges and holders

Times are single runs with 4 mounts on the shared 32-core machine, at a load average of 90 before and 300 after.

| | Before | After |
| --- | --- | --- |
| 200 waiters on one `flock`: total; metadata CPU per acquisition | 2.3 s; 17 ms | 1.0 s; 3.4 ms |
| 800 waiters | 45 s; 83 ms | 3.8 s; 4.0 ms |
| 4,000 ranges of four owners on one file | 11.7 s | 3.6 s |
| 16,000 ranges | Stopped after 135 s | 8.7 s |
| Log entries for 100 overlapping shared `flock`s on 2 mounts | 200 | 4 |

**Waiters.** A release woke all of them, and each then logged an attempt. Granting the lock in the release's own entry would halve a
hand-over, but needs replicated queues and a logged cancellation. The leader instead wakes only the oldest compatible waiters, from memory.
A waiter polls once a second and sends its age, so the order survives polls and leader changes. A release still scans the file's queue.

**Ranges.** One row held all ranges of an owner, so each call decoded every range of the file. The mount also copied its own list three times
per call. A row per range alone would make conflict scans skip the tombstones of released locks, so replicas keep two B-trees. They cost memory
per held range. Shared ranges overlap, so one tree groups ranges by the bit length of their size, which replaces an interval tree.

**Shared holders.** A client's shared `flock`s on a file share one stored lock. Joining without any call would grant a lock under an expired
session, so a joiner confirms it with a read, which also returns the newest version. Keeping the lock after its last holder would help
opens that do not overlap, but another client's `LOCK_EX | LOCK_NB` would then fail without a holder. Such opens still log two entries each.

## Locks that end at close

A `flock` or open file description lock ends at RELEASE, for which `close` and exit do not wait. FLUSH is synchronous, but does not say
whether it is the last. Eight processes locked and closed files through two mounts in turn, at a load average of 320.

| Option | Result |
| --- | --- |
| A non-blocking call waits 25 ms | 4 false conflicts in 1,200 calls |
| Unlock at FLUSH | The exit of any child would end its parent's lock |
| The contender asks the holder's mount | Free without contention, but every holder needs a standing call to each shard |
| FLUSH logs a mark | Two more entries per locked open, which undoes the sharing above |
| **FLUSH leaves a notice in the leader's memory** | Chosen. No false conflict in 1,200 calls. The close of a locked file waits for one unlogged call, and a second follows |

The notices replaced a separate wait on the holder's own mount. A call waits only for the notices that it saw first, and a notice takes
further closes for 250 ms, so a holder that keeps forking delays a refusal by about 0.5 s. A new leader reports a notice on every file
for 1 s, in which the clients repeat theirs. An exit saves all its files before it queues any RELEASE, so the 250 ms start after it.

## Reused owner ids

The kernel's owner id is a keyed hash of the address of a descriptor table or an open file description, and the next `fork` or `open` on that CPU
usually gets the address that was just freed. The mount can still have the previous owner's locks then.

| Case | Effect | Change |
| --- | --- | --- |
| The RELEASE of a description is late (`Locks`, seed 4, with RELEASE delayed) | The next description inherited its ranges until its own close | The lock call waits for that RELEASE. FUSE does not mark `F_OFD_SETLK`, so the system call is inspected, only in this case |
| The save of a killed process continues | Its unlock ended the next process's lock: two exclusive holders in 6 of 6 trials | The lock call waits for that FLUSH, which ends only the locks that existed at its start |

Wrong guesses: that seed 4 showed a gap in the close notices, and that the wait alone cured the second case. That left 2 of 6, because the RELEASE
can unlock before the FLUSH does.

A killed process's lock also ended before its save if it had locked through one descriptor and written through another: the next holder saw
0 of 524,288 bytes in 3 of 3 trials. The guess was that this needs a new process with the same id, but the killed process's own second FLUSH suffices.
Now only the orphaned FLUSH ends those locks. Later closes and unlocks with that id ignore them, and the RELEASE waits for it.
