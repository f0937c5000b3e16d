# realuse-8: A watch on a file misses writes

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** `inotifywait -e close_write FILE` never returns. A watch on the directory works.

**Cause:** Each writer has a kernel inode of its own, and the watch is on that of the readers.

**Fix:** The mount notes the nodes that `inotify_add_watch` looks up. After the release of a writer, a cache helper opens each for
writing and closes it, which gives `IN_CLOSE_WRITE`. If the version has changed, an ignored `fallocate` first gives `IN_MODIFY`.

**Still open:** `IN_MODIFY` before the close: the helper's own close would report a false `IN_CLOSE_WRITE`. Other events, and watches
whose call the mount cannot inspect.

**Cost:** One helper call per watched node and close.

**Test:** `TestKernelIdentity/WatchOnAFileSeesWrites`, which marks the open part as expected to fail.

## Proof of impossibility

`fsnotify_modify` reports to the marks of the written inode and of its parent. `inotify_add_watch` marks the inode that the name had then, which
readers share. The writer needs another inode, as [realuse-6](realuse-6-deleted-suffix.md) shows, and no FUSE notification causes an event. So
the write itself cannot report to that watch. Until the save, the watcher would also read the unchanged version.

Checked against Linux's source by a second model.
