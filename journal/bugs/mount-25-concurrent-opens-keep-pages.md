# Concurrent read-write opens read pages of the previous version

Found by an independent model that tested the mount.

## Symptom

After a rewrite on another mount, about half of three simultaneous `O_RDWR` opens read old bytes through the page cache.

## Cause

The first open of a reused node asked the kernel to drop its pages. `fuse_open` does that after the reply, so the second open
could read first.

## Fix

The mount drops the pages itself before it replies, and every open has `FOPEN_KEEP_CACHE`. A new node after each last close was
rejected: a delayed open of the old node would give one version two nodes, whose mappings are not coherent.

## Test

`TestReadWriteOpenSeesNoStalePages/ConcurrentOpensAfterRewrite`.
