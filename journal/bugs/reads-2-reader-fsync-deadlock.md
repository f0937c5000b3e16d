# `fsync` by readers of a growing, mapped file deadlocked for 20 s

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

The readers, the appender and other files stalled. An unreleased regression.

## Cause

Each FSYNC held its node's inode lock and waited for a page write to another reader's node. The blocked writes also filled
the helper slots that `WaitForInodeLock` needs.

## Fix

A request that holds the lock of a node of readers leaves all page writes to the background. Each helper operation has its
own slots, so a mount can briefly have 20 children.

## Test

`TestPageCacheWithSeveralOpens/FsyncByReadersOfAGrowingFile`.
