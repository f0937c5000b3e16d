# A follower stopped if the writer's file had been mapped

Found by an independent model that tested threads which share files.

## Symptom

An `O_RDWR` descriptor was mapped once, or was the source of a `sendfile`, and then extended its file. A reader got the first new
record and then only the end of the file, even after the writer's close.

## Cause

A direct write to a mapped view was applied twice; see [threads-3](threads-3-repeated-mapped-write.md). The second edit counted as
an overwrite, which ended the preview that the reader was following.

## Fix

The write is applied once.

## Test

`TestWritesToAMappedFile/FollowerOfAMappedWriterReachesTheEnd`.
