# `sendfile` returned NUL bytes beside another open's unsaved extension

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

After a save, `sendfile` from an unused `O_RDWR` descriptor continued with zeros up to another open's size. An unreleased
regression.

## Cause

The first READ rebased the copy and sent the view's size. A notification during a READ makes the kernel ignore its short
result.

## Fix

A READ sends the size only if the mapped copy is the largest of the view. A concurrent notification can still cause the
zeros, as in 0.4.0. A descriptor opened on an empty file still sends nothing until a read or `fstat`, because the kernel
makes no request.

If the other open extends by `ftruncate`, 16 of 200 runs still failed. SETATTR now sends the size before its reply. That leaves 11
of 1,500 (0.4.0: 2 of 200), which end at a page boundary. Their cause is unconfirmed: probably a later short READ finishes first.

## Test

`TestPageCacheWithSeveralOpens/SendfileBesideAnUnsavedExtension`.
Expected failures: `SendfileBesideAnExtensionByTruncation` and `SendfileAfterSaveOfAnEmptyFile` in the same test.
