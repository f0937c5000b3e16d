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

## Test

`TestPageCacheWithSeveralOpens/SendfileBesideAnUnsavedExtension`.
