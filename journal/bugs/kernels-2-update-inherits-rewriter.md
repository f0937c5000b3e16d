# A partial update through a gateway undid another mount's save

Found by an independent model that tested the gateway and older kernels.

## Symptom

A viewer had a file open during an upload. A later update of 4 bytes then discarded another mount's append, without an error.

## Cause

The state of being a rewriter belongs to the working copy, which the viewer kept alive for all later opens.

## Fix

The copy lists the handles that have changed it since its last truncation to 0. The first change after the close of one of them resets
the write history, as a new open would. That also covers an idle writable viewer, and an overwrite without truncation.

## Cost

An upload stops being a rewriter if another client changes the file and closes it meanwhile. A conflict with another mount then gives
an error, instead of discarding that mount's save.

## Test

`TestHandlesOfOneFile/UpdateAfterClosedRewrite`. `RewriteBesideClosedEditor` checks that an earlier editor does not end a rewrite.

## Other options

A reset at the close of the last writable handle misses an idle writable viewer. A reset at RELEASE can come after the next write.
