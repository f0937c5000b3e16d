# A write to a mapped file took effect several times

Found by an independent model that tested threads which share files.

## Symptom

A parent set a byte with `pwrite`, and its child cleared that byte through their shared mapping. The child saw 300 writes 690 times.

## Cause

A page fault during a direct write can cache the old bytes, whose writeback would undo the write. So the mount wrote to the working copy,
stored the bytes in the page cache, and wrote to the working copy again. The last two steps undid stores that had followed the first.

## Fix

The mount writes once, and then invalidates the pages. Meanwhile it records which pages a READ has returned with the new bytes, and adds
those bytes to the writeback of any other page (`openfile/mapped_writes.go`).

## Tests

`TestWritesToAMappedFile/WriteDoesNotUndoALaterStore`. `StoresToItsPageDoNotUndoAWrite` covers the race for which the write was repeated.
