# Without a reader lease, copy calls miss another mount's append (open)

- **Symptom.** `sendfile`, `splice` and `copy_file_range` on a descriptor that was opened before the append stop at the old size, until the
  mount's next poll or a `read` or `fstat`. They copy a whole version, and a new open sees the append.
- **Test.** `TestOpenFilesWithoutLeases`, an expected failure.

## Proof of impossibility

`filemap_splice_read` stops at `i_size`, and `generic_copy_file_checks` shortens the call to it. Neither sends a
request, so the mount can neither answer nor fail them. It would have to raise the size before the other mount's save returns. That is what
a reader lease does. A mount without one may be unreachable, and a save that waited for it would break the promise of availability.

This covers `copy_file_range` always, and `sendfile` and `splice` on a descriptor that uses the page cache. In Linux 6.12, unlike 6.1,
`fuse_splice_read` sends READ requests for a descriptor with `FOPEN_DIRECT_IO`. That flag is fixed at the open and a lease can end later, so
those two calls could be made right there only by giving up the page cache for every reader.

Checked against Linux's source by a second model.
