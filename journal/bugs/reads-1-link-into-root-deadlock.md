# A link of a growing file into the root deadlocked for 20 s

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

The link, appends and reads stalled until the cache helper's timeout. An unreleased regression.

## Cause

LINK holds the kernel's lock of the root and waits for `contentMu`. Its holder waits for the helper, whose lookup needs that
lock.

## Fix

A helper call that has not opened its node after 500 ms is cancelled, and repeated through a program's descriptor. So such a
link still costs 500 ms, and 20 s if the mount cannot open any descriptor of the node.

## Test

`TestPageCacheWithSeveralOpens/LinkOfAGrowingFileIntoTheRoot`.
