# Open files: who shares what

## Problem

In 0.3.0 every writable open had a private working copy. Programs that cooperate on a file lost data and exited with 0: GNU
parallel printed none of its lines, workers left zero rows in a mapped matrix, and `makeblastdb` built an unusable database. The
mount also broke whole versions twice: a backward rewrite was visible as an "extension", and a bind-mounted file joined the
working copy of an unrelated writer. The Go API had its own, diverging copy of the rules.

## Options

| Option | Result |
| --- | --- |
| Share one copy among a writer's threads and descendants, or among all `O_RDWR` opens | Mixed and stale versions |
| Private copies with six exceptions, as special cases in the mount (a prototype) | 18 of 18 checks of the whole-version matrix. Bind mounts still mixed, `sendfile` stopped early, and the Go API had none of it |
| The same exceptions in one package without FUSE (chosen) | 18 of 18, and those cases pass too |

## Decisions

- **The working copy belongs to the handle.** In 0.3.0 it belonged to the kernel's node, and the prototype had both. Now a view
  has a copy only while its pages show one. A writer beside a reader on a bind mount is then an ordinary case.
- **An open by name never writes on a shared view**, which might be bind-mounted. The lookup reads the open's flags and returns
  a private view. If the kernel had another node for the name, that costs one more lookup.
- **Sizes are pushed.** `sendfile`, `splice` and `copy_file_range` stop at the kernel's size and send no request. Storing the last
  byte raises it. Polling for other mounts' appends left a lag of up to a minute; [reader leases](reader-leases.md) end it.
- **Every close sends FLUSH.** `FOPEN_NOFLUSH` saved a request per reader, but the close of any descriptor must end `fcntl` locks.
- **mtime is the time of the save**, unless the program has set or seen it, or a new file is saved promptly. The write time hid
  a rewrite from `make`; the save time alone would make a BAM file newer than its index.
- **A child process lowers the kernel's size.** `fuse_direct_write_iter` takes an append's offset from `i_size` without a request,
  and only a reply with attributes, a truncation or a short page read lowers that. A mount that calls `stat` on itself and is killed
  meanwhile never exits. So a child does it, only after a writer has moved to a shorter version.
- **Before Linux 6.16 a mapping is announced at `close`**, or at its first page fault after that. `fuse_vma_close` only starts the
  writeback, and RELEASE is asynchronous, so `munmap` waits for no reply. Other mounts cannot tell a live mapping from one that has
  just ended, so they give the first WRITE 250 ms to arrive. A mount that is delayed for longer still loses the race.
  In a build whose writeback announced itself 30 ms late, 32 of 40 opens were stale without this, and none with it.
- **A locked save that needs drafts is optimistic.** Its first draft merges into the newest version, and the last commit is
  conditional on that version. Several merging commits would have published half a save.
- **Before Linux 6.6** the first read-write open is cached. A second shares it only on evidence of a mapping, and otherwise
  cannot be mapped. [old-kernels.md](old-kernels.md) has the runs on Linux 6.1.

## Wrong guesses

- "A cached descriptor can follow the newest version at its first page read." Its size then belonged to another version: 3 of
  the 4 unscheduled checks read zeros or a prefix. A page read now never follows other writers.
- "A short read corrects the kernel's size after a shrink." Read-ahead leaves zero pages beyond the end, which a later growth
  exposed. And a differential run once read up to a page boundary past the end. The explanation that fits is that of two short
  reads only the first counts, so a read wholly beyond the end now answers last.
- "The largest size of any handle is a safe reply to a truncation." The kernel then kept the pages beyond the new end, and
  wrote them back.
- "Hand-off need not cover mapped writers, since row 2 does." One `sendfile` makes a writer count as mapped, and an appending
  child is not in its group.
