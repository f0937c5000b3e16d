# Open: an unused descriptor's first `mmap` or `sendfile` missed another mount's save

- **Found by** an independent model that tested the mount, as a lead.
- **Symptom:** after an `O_RDWR` open and another mount's save, both returned the version of the open, where `read` returns the new one.
  Two seconds later they returned the new one too.
- **Cause:** the first read of pages moved only to the newest version that the mount already knew.
- **Failed attempt, undone:** it asked for the newest version, unless a descriptor of that kernel inode has been read, written or given to `fstat`.
- **Why not after `fstat`:** that call has moved the descriptor itself, and its size is usually the length of the mapping. `mmap` sends no
  request, so a later move would show a prefix of the next version, or raise `SIGBUS`.
- **Why it was undone** (leases-3): an independent model took the length from a `stat` by name, and got exactly those results. That call
  names no descriptor, and may precede the open. The version of the open is at least whole.
- **Test:** the expected failure `TestDivergedHandles/FirstPageReadFollowsAnotherMount`.
