# In a shared directory, a sole writer's unfinished rewrite was published

Found by an independent model that tested the gateway and older kernels.

## Symptom

Another mount read an empty file between a writer's `open(O_TRUNC)` and its `write`, in 9 of 8,000 rounds.

## Cause

The RELEASE of the previous open arrived after that truncation, and saved the common working copy. It leaves other opens' changes
unsaved only without locks, and the claim counted as one.

## Fix

A RELEASE that follows a FLUSH ignores claims in that decision. The reproduction then had 0 of 8,000. A RELEASE that ends a `flock` still
saves everything, as every unlock does.

## Cost

None.

## Test

`TestSharedDirectories/SharedRewriteIsNotSavedByALateRelease`.
