# A false `IN_CLOSE_WRITE` for a growing file whose last page is mapped (partly open)

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

Watchers of the file and of the mount's root get the event while the writer is open. A regression from the fix of mount-5.

## Cause

The cache helper opens the node for writing, writes the page and closes it.

## Fix

The helper takes its descriptor from a fanotify event. The kernel opens those with `FMODE_NONOTIFY`, so neither the write nor the
close causes an event. Keeping the descriptor open was rejected: it would make `umount` and `execve` fail.

## Cost

One more open per page write, and one fanotify group for each helper that has written a page.

## What remains

Such a group needs `CAP_SYS_ADMIN`, so the mount of another user still causes the event. Omitting the write there would return the
NUL bytes of mount-5.

## Test

`TestPageCacheWithSeveralOpens/CloseWriteEventOfAGrowingFile`.

## Proof of impossibility

`fuse_notify_store` and a write are the only ways to change a page that is mapped, and the journal of mount-5 says why the first does not suffice.
A write needs a file with `FMODE_WRITE`, for which `__fput` calls `fsnotify_close`. That omits the event only for `FMODE_NONOTIFY`, which
`build_open_flags` removes from a program's flags. Only fanotify's descriptors have it, and `fanotify_init` gives those only with `CAP_SYS_ADMIN`.

Checked against Linux's source by a second model.
