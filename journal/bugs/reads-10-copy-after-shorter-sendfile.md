# Open: a copy stops early after another open's `sendfile` of a shorter version

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

`copy_file_range` from an `O_RDWR` descriptor returned 4,096 of 9,000 bytes with success. Also in 0.4.0.

## Cause

The short READ lowers the size that both opens share. A copy that starts beyond it sends no request.

## Status

Open, and no fix was implemented. Raising the size after the READ was rejected: the running `sendfile` could then send the
padding of its last page.

## Test

Expected failure: `TestPageCacheWithSeveralOpens/CopyAfterSendfileOfAShorterVersion`.
