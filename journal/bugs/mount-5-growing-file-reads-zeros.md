# A read of a growing file returned zeros

Found by an independent model that tested the mount.

## Symptom

About once in 2,000 appends, `read` or `sendfile` returned NUL bytes from an old end of the file. It was rarer for appends on
another mount.

## Cause

The mount dropped the zero-padded last page, and then raised the size. `filemap_read` and `filemap_splice_read` take a reference
to a page before they load the size, so a read copied the padding of the dropped page.

## Attempts that failed

| Attempt | Result |
| --- | --- |
| Store the new bytes by notification | 3,712 wrong reads in 132,380 appends: `fuse_notify_store` raises the size before it copies |
| Keep the kernel's size a page above the real one | The padding becomes readable |
| Direct I/O for readers of a file with a writer | A reader that opened earlier still fails |
| Direct I/O for all readers | `sendfile` still fails |
| Sleep between the two notifications | It only narrows the race |
| Only write the new bytes into the page, from a child process | No wrong read in 300,000 appends. But it is impossible on a read-only mount, and deadlocks with a `SEEK_END` or `fsync` that holds the inode's lock |

## Fix

The mount records where the padding of each READ reply begins, and the kernel's size never passes that offset. To move it, a child
process calls `POSIX_FADV_DONTNEED`, which evicts a page only if nothing refers to it, and then reads the page. The arrival of
that READ proves the eviction. If the page is in use, the child writes the new bytes into it, as a local append does. The size
also waits for the kernel to process the reply to a SETATTR or LINK, which would lower it again.

There is no fallback to the old order. If neither method works for 5 s, `read` and `fstat` give `EIO`. That happens on a read-only
mount while the last page is mapped.

## Cost

An append that follows a reader's read of the last page waits for a call of the child. With two readers that poll every
millisecond, one run at a load average of 110 made 900 appends a second. The child's write causes inotify events on the reader's
node.

## What remains

A writer and a reader of one bind-mounted file share a kernel inode, whose page the kernel itself drops at each write. The race is
still possible there, and for `sendfile` from a writable descriptor whose working copy another open extends.

## Tests

`TestReadersGetNoPadding`, `TestGrowthOnAReadOnlyMount` and `TestGrowthOnADetachedMountAndAStoppingMount`.
