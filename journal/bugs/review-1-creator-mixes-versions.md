# A creator with `O_TRUNC` saved a mix of two writers' bytes

Found by an independent model that reviewed the design of open files.

## Symptom

A creates a file with `O_TRUNC`, B saves `BBBBBBBB`, A writes `AAAA` and closes. The file was `AAAABBBB`, on one mount or two.

## Cause

A creator skips the truncation, so its working copy counted as unused, and moved to B's version at the first write.

## Fix

The copy is based on the result of the create, and is marked as used. `O_TRUNC` now has the same effect whether or not the file
existed, so such a descriptor no longer reads what an independent open saves. Letting only its reads and `fstat` follow was
rejected: stdio calls `fstat` before its first write.

## Test

`TestDescriptorsKeepTheirBaseVersion/TruncatingCreatorSavesOnlyItsOwnBytes`.
