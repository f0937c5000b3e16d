# A creator with `O_TRUNC` did not read a later save

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

It read nothing after a second open had saved the file, and its write at `SEEK_END` discarded that save. An unreleased
regression.

## Cause

The fix of review-1 marked the creator's copy as used at the open.

## Fix

Until its first read, write or mapping, a read or `SEEK_END` moves that copy to the newest version. A write does not, nor
does `fstat`, which stdio calls before its first write. So `fstat` gives 0 until then.

## Test

`TestTruncatingCreatorFollowsSavesUntilItsFirstRead`.
