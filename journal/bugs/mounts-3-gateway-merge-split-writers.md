# After a merge, a gateway's clients missed or undid each other's writes

Found by an independent model that tested the fix of kernels-10.

## Symptom

Two SMB clients had a file open for writing. Another mount appended, and the first client wrote past the end. The second client did not see that
write. Its own write then failed with `EIO`, or silently replaced the whole file if it covered the old size.

## Cause

The fix of kernels-10 moved every handle that had not written to the version before the merge, which lacks the gateway's own write too.

## Fix

Writable handles stay with the merged copy, as in 0.6.0, unless the save is of locked ranges. Read-only handles still keep their version.

## Cost

kernels-10 is open again for a download through a writable handle. `TestHandlesOfOneFile/MergeMovesOnlyWriters` expects that failure.

## Test

`TestHandlesOfOneFile/MergeKeepsWritersTogether`.

## Other options

Moving a handle to the merged copy at its first write would prevent the loss, but its reads until then would miss the other clients' writes (W2).
