# An unused descriptor's first `mmap` or `sendfile` missed another mount's save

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

## Release 0.6.0

The first read of pages now moves to a newer version of the same size, or to a longer one that the mount already knew.

## Proof of impossibility

`fuse_file_mmap` sends no request, so the mount first hears of a mapping at a page fault, when its length is fixed. The program may have
taken that length before the other mount's save. A shorter version then raises `SIGBUS` in `filemap_fault`, and a longer one shows a prefix
that is no version. An error would fail a program that has mapped the file before that save, and sends the same READ. The version of the
open is whole, and the promise to see a save covers only later opens.

A second model checked the proof against `fs/fuse` of Linux 6.12, and a third against `mm`: it holds for mappings. `mm/mmap.c` reads
neither the size nor other attributes, and `S_NOATIME` disables `file_accessed`. `filemap_fault` raises `SIGBUS` only for pages wholly beyond
the end. That check left two gaps:

- The proof does not cover `sendfile`, which the expected failure uses. It fixes no mapping's length, and can return a short count.
- The move to a longer version that the mount already knew seems to allow the prefix that the proof rejects. That was not tested.
