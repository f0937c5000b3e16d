# Whole versions through the kernel's page cache

**Problem.** A reader must never see two versions mixed, also when the writer is on the same machine.
The kernel has one page cache and one size per FUSE node id. With one id per inode, a local write
shows up in the readers' pages and `O_TRUNC` kills an mmap reader with SIGBUS.

Other systems accept this or cache for a fixed time. JuiceFS keeps names and attributes for 1 s, and
its users reported reads cut short by a cached size and opens of a deleted inode by a cached name.
TernFS needs eBPF to recognize the last close. Vulcan can do neither: write-then-rename must be
visible at once, and a mount must work without privileges.

**Decision.** One node id per version, and a private node id per writer (`internal/fsclient/fuse/doc.go`).

## Getting a private node

LOOKUP does not say that the caller will write.

| Option | Cost per write open of an existing file | Outcome |
| --- | --- | --- |
| Always fail OPEN with ESTALE and give the retry a private node | A second path walk, two more lookup RPCs and a second OPEN | Kept as the fallback |
| Convert the looked-up node in place | Nothing | The default, if the node has no handle and no other thread received its attributes in the last second |

In waves of 600 and 800 jobs, which append three times per job, no open needed the fallback. At
release the writer node turns back into a version node, so the next LOOKUP keeps its id.

Writers use direct I/O. No cached page then survives a change of the base version (F2, F6), and the
kernel sends no GETXATTR per write. The cost is one request per `read` on an `O_RDWR` descriptor.

## Growing a node

The first design let LOOKUP extend a node when the file had been appended to, with an inode
notification to drop the zero-padded last page. Reading the kernel's rules ruled it out before it
ran: a notification voids the attributes of the reply in flight, so the opener of a file that keeps
growing would never learn its size. Now LOOKUP always gives a grown file a new node. Only GETATTR
extends an open node, and the GETATTR after it repeats that size without looking further.

## Bugs that tests found

| Found by | Bug | Fix |
| --- | --- | --- |
| Fault harness, no fault needed | Two mounts both won a claim by `rename`. The loser's two lookups gave one node, and the kernel returns success for that without sending RENAME. | A thread never gets the node that its previous lookup got under another name. |
| Fault harness, no fault needed | ESTALE in 1 to 3% of calls on directories that other mounts rename. The kernel only tries the locks that it needs to move a directory's dentry. | A directory has one node per position. A remote rename now leaves a stale `getcwd` in processes inside it. |
| STAR, second run in one directory | The sorted BAM ended up empty. STAR opens it twice with `O_TRUNC`, writes through the second descriptor and closes the first at exit. | A handle that only truncated at open does not commit over a later save. This costs one read RPC for `> existing`. |

The last one is where the design was wrong: "truncation makes a handle dirty" and "a handle that has
neither read nor written never overwrites a later save" conflict, and the second must win.

## Opens that send no LOOKUP

An open of a bind-mounted file sends OPEN alone. After a `stat` by name the mount sees LOOKUP, OPEN, as for an open by
name, and so showed the version of that `stat` for 50 ms. FUSE does not mark the end of a system call.

| Option | Outcome |
| --- | --- |
| Read the state at every OPEN | Exact, but two round trips for every open. Not built. |
| A shorter window | Never exact, and a descheduled thread pays the round trip. Not built. |
| Read the state if an earlier LOOKUP of the node led to no OPEN | Released in 0.1.0. It cost 6% more metadata reads in a wave (21,598 to 22,860, one run each), and still gave the old version when the LOOKUP itself made the reference, or an ordinary descriptor was reopened. |
| Answer OPEN with ESTALE, and trust it if the retry sends a LOOKUP | Exact and local, but doubles the requests of every open. Not built. |
| A save waits until recent lookups of its file are too old to count | A lease on files: saves would wait. Not built. |
| **Compare `/proc/TID/syscall` at LOOKUP and at OPEN** | Chosen. Equal numbers, arguments, stack pointers and program counters mean one call. If the file is unreadable or the thread is not asleep, OPEN reads the state. |

One read of that file took 11 µs on a loaded machine. Every LOOKUP of a regular file makes one, and OPEN another. In return,
200 opens of a file that had been `stat`ed made 200 metadata reads instead of 412.

Two calls give equal lines if one call site repeats an open with the same flags and path buffer. For a stale result, the first
would have to fail in the kernel after its LOOKUP, as `open("file/")` does, and the second to reopen that file through a
descriptor within 50 ms. A test did that, so the mount now compares the paths too: [kernel-races.md](kernel-races.md).

## Where the design was incomplete

- Sharing SQLite's `-shm` mapping is not enough for WAL mode. Connections read the log and the
  database without locking those files again, so the `-wal` file shares a node too, and all handles
  of a mount that take `fcntl` locks share one working copy.
- `echo a > f` still saves an empty version first. Deferring that save would hide `command > log`
  from `tail -f` on the same machine for as long as the command runs, because F5 shows only unsaved
  bytes that extend the saved version.
