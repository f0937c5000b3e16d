# Opens that share a kernel inode saw each other's pages and size (bind-mounted-file)

Found by the model that fixed the kernel's sizes, from the manual's caveats and a tester's lead.

## Fixed

A read-write open of a mapped file read zeros beyond its end, after an open with a private working copy had written further on.
The kernel raises the shared size at that write. The mount now drops the mapped copy's last page, so that the read is short. A
concurrent `fstat` can still make the kernel ignore the short read.

## Not fixed

- A reader of a bind-mounted file sees the stores to a writer's mapping. Such an open makes no lookup, so it cannot get its own
  inode, and neither `mmap` nor a store to a cached page sends a request. Refusing every read-write open beside a reader would
  break more programs.
- `sendfile` and `splice` from a descriptor with unsaved writes return the bytes of another open's mapping. They too send no
  request for a cached page (sendfile-beside-mapping). For any other page that differs from the descriptor's own bytes, they now
  give `EINVAL`, provided that the mount may inspect the caller. No fix is possible for a cached page: `filemap_splice_read` takes it
  from the inode, which the two opens share because either might have been mapped, and the mapping needs its own bytes there.
  In Debian's Linux 6.12.124, `fuse_splice_read` bypasses the pages for such a descriptor. The kernel of the tests does not.

## Test

`TestOpensThatShareAKernelInode`, `TestDivergedHandles/SendfileRefusesPagesOfAnotherOpen`.

## Release 0.6.0

Opens by name have [one byte sequence per inode](../one-inode-one-byte-sequence.md), which fixes sendfile-beside-mapping. On a
bind-mounted file, a writer that follows a reader cannot map it (`ENODEV`), and a reader that follows a writer has direct I/O.

## Proof of impossibility

That later reader's private mappings, and on some kernels its `sendfile`, still use the writer's pages. An open of a bind-mounted file sends
no LOOKUP, so it has the writer's inode. `fuse_file_mmap` permits `MAP_PRIVATE` whatever OPEN has replied, and `filemap_fault` and
`filemap_splice_read` send no request for a cached page. The only call that could fail is the open, which is the same for a program that
only calls `read`.

Checked against Linux's source by a second model. The proof holds in `fs/fuse` and `mm` of 6.12: `fuse_file_vm_ops` uses `filemap_fault` and `filemap_map_pages`,
and `do_cow_fault` copies the cached page without a method of FUSE. The reader's `mmap` does evict the pages, but the writer can cache them again before the reader's fault.
