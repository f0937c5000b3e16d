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
- **Tests:** `FirstPageReadFollowsAnotherMount`, `FirstPartialReadFollowsAShorterVersion` and the expected failure
  `FirstMappingAfterALongerRewrite`, in `TestDivergedHandles`.

## Release 0.6.0

The first `read`, `sendfile` or `splice` that requests a page moves to the newest version. The mount inspects the caller only if the size
has changed. A page fault or an uninspected call moves to a version of the same size, or to a longer one that the mount already knew.

For a shorter version, a short READ is not enough: `fuse_read_update_size` ignores it after any concurrent reply with attributes, and
the call would return zeros. So a child process lowers the size first. `fuse_change_attributes` does that before it waits for the READ's pages.

## Proof of impossibility

**Mappings.** `fuse_file_mmap` sends no request, so the mount first hears of a mapping at a page fault, when its length is fixed. Let a
descriptor be opened at a version of n bytes, and let another writer then save a rewrite of m bytes. One program maps n bytes, which it had
from `fstat`. Another maps m bytes, which it has from a `stat` by name or a message of the writer. Either may also make the other's `stat`
calls, so both send the same requests. `/proc/PID/maps` counts whole pages, and cannot separate them if n and m end in one page.

| The mount serves | Length n | Length m |
| --- | --- | --- |
| The old version | Whole | Zeros or `SIGBUS` if m > n, and otherwise a prefix |
| The new version | A prefix if m > n, and otherwise zeros or `SIGBUS` | Whole |

So every choice gives one of them no whole version, and an error also fails the other. No choice mixes the bytes of two versions. The mount takes the
old version, unless it knew a longer one before the fault, whose size a `stat` may have reported. The old length then shows a prefix of the
new version, as on a local disk. The promise to see a save covers only later opens.

A second model checked the claim about requests against `fs/fuse` of Linux 6.12, and a third against `mm`. `mm/mmap.c` reads
neither the size nor other attributes, and `S_NOATIME` disables `file_accessed`. `filemap_fault` raises `SIGBUS` only for pages wholly beyond
the end.

**A `sendfile` or `splice` that starts at or beyond the old size,** as for a file that was empty at the open. `filemap_splice_read` returns 0
without a request. Only a notification before the other mount's save returns could change that, and a cut link or a paused mount loses
it. The result is right for the version of the open.

A second model checked the table and this paragraph against Linux 6.12. Both hold for a descriptor that uses the page cache. With
`FOPEN_DIRECT_IO`, `fuse_splice_read` sends a READ, but 6.1 has no such path, and refuses shared mappings with that flag.
