# A read-write open of a mapped file read bytes from before a save

Found by an independent model that tested the mount.

## Symptom

While one process called `msync` in a loop, about 1 in 9 `O_RDWR` opens missed another writer's finished save.

## Cause

The mapping's save had merged that save, but had only marked its pages as stale when the open joined it.

## Fix

A writable open drops the pages that are marked as stale before it returns.

## Test

`TestReadWriteOpenSeesNoStalePages/OpenDuringSaveOfAMapping`.
