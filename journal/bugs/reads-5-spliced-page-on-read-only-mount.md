# Open: a spliced last page blocks growth on a read-only mount

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

While a socket or pipe holds the last page, `read` of the grown file gives `EIO`, and `sendfile` stops at the old size with
success. A regression from the fix of mount-5.

## Cause

The reference prevents the page's eviction, and the helper's write gets `EROFS`.

## Status

Open, and no fix was implemented. Dropping the page by a notification and then raising the size was rejected: a read in
progress would copy its padding, which is mount-5 again.

## Test

`TestSplicedLastPageOnAReadOnlyMount`, an expected failure.
