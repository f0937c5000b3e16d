# An open after `munmap` missed a slow save (mapping-after-close)

Found by an independent model that compared the manual and this journal with the promises.

## Symptom

A program wrote a mapping after `close`, and unmapped it. If the save took over 5 s, an open on another mount got the previous
version.

## Cause

The lookup could not tell a running save from the writeback of a mapping that stays in use, so its wait had a timeout.

## Fix

A save that runs for over 1 s replaces its lock with a marked one, for which lookups wait until it or its session ends. The first
attempt marked it by a byte range. The shard ignores ranges for that class, so lookups also waited for a mapping that stayed in use.

## What remains

`fuse_vma_close` sends only WRITE requests, and `fuse_file_put` does not wait for RELEASE. If that reaches the mount over 250 ms
late, the mapping looks as if it were in use, and the open gets the previous version. `msync` avoids it.

## Test

`TestSavesThatReadersMustNotice/OpenDuringDelayedSaveOfAMapping`.

## Proof of impossibility

In `fs/fuse/file.c` of Linux 6.12, `fuse_vma_close` sends nothing if the pages are clean, and `fuse_file_put` queues RELEASE in the
background. So `munmap` returns while the mount is paused, and no other machine can tell that from a mapping that is still in use. An open
that waited or failed in the first case would do so in the second, where it must return the saved version. No `close` or `fsync` has
confirmed the stores, and they are saved when the mount resumes.

A second model checked the proof against `fs/fuse` of Linux 6.12, and a third against `mm`: it holds. `remove_vma` calls only
`vma_close` and `fput`, and neither returns an error. Dirty pages do not delay `munmap` on 6.12 either, because their writeback ends once they
are copied. `fuse_file_release` waits for RELEASE only with `auto_submounts`, which only virtiofs sets.
