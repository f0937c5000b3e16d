# A spliced last page blocked growth on a read-only mount (partly open)

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

While a socket or pipe holds the last page, `read` of the grown file gives `EIO`, and `sendfile` stops at the old size with
success. A regression from the fix of mount-5.

## Cause

The reference prevents the page's eviction, and the helper's write gets `EROFS`.

## Fix

Root's read-only mount now has a writable superblock. The helper writes the page through a writable copy of the mount that is
attached nowhere (Linux 5.12). The mount itself refuses changes through any bind mount without the flag (`fuse/read_only.go`).
The kernel copies no detached mount, so a stopping mount keeps such a copy (stores-4, `TestMappedPageGrowsOnAReplacedReadOnlyMount`).

## What remains

A mount by another user cannot make that copy, nor can one after `umount --lazy`,
and `mount -o remount,ro` makes the superblock read-only. Only `write` can change
a cached page beyond the size before it raises the size: `fuse_notify_store` uses the opposite order.
Dropping the page by a notification and then raising the size was rejected: a read in
progress would copy its padding, which is mount-5 again.

## Failed attempt

The mount dropped the page by a notification, and raised the size 2 s later, so `read` succeeded after 3 s. That was reverted, because
the result depended on a timer: a thread that stalls for 2 s between `filemap_get_pages` and its load of the size would copy the
padding. Nobody observed that, but the kernel does not report when the references to a dropped page end, so nothing excludes it.

## Test

`TestReadOnlyMount`. For what remains, `TestSplicedLastPageOnAReadOnlyMount` is an expected failure.

## Proof of impossibility

`filemap_read` and `filemap_splice_read` take their pages before they load `i_size`, so the size may pass the padding only when no reference
to that page remains or the page has the new bytes. A pipe keeps its reference for as long as its reader likes. `fuse_notify_store` raises
the size before it copies, and a read-only superblock refuses the open for a `write`. So the size must stay. `read` and `fstat` send a
GETATTR, which gives `EIO`. `filemap_splice_read` returns 0 at `i_size` without a request, so `sendfile` cannot be given an error.

Checked against Linux's source by a second model.
