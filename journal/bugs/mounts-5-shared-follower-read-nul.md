# In a shared directory, followers of a log read NUL bytes

Found by an independent model that tested the fix of kernels-3 and kernels-4.

## Symptom

Three readers followed another mount's log and sometimes reopened it. `pread` and `sendfile` returned zeros for 74 appends in 12 s.

## Cause

The first open of a coherent view takes the working copy of another view if that is current. A growth step repaired the last page of one view,
and then moved the copy for both, so the other view's padding became readable. Since the fix of kernels-3, a `stat` advances the
older view between a lookup and its open, which made such pairs common.

## Fix

Before a growth step moves a copy, the other views get a working copy of its base, and then need a step of their own.

## Cost

One more `Writer` for each such view, without I/O.

## Test

`TestGrowthWaitsForTheLastPageOfEachView`. A first test with real mounts and sequential calls passed without the fix: the other view's pages
are invalidated directly after the move, so only a concurrent read gets the padding.

## Other options

Sharing a copy between views only for writers also passed the reproduction. It leaves the bug for the readers that outlast those writers.
