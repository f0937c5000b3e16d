# `get` cannot refresh a copy of a read-only source

Found by an independent model that tested the fixes of reads and copies.

## Symptom

After a 0444 source has changed, `get` over the user's earlier download fails with `permission denied`.
A regression since 0.4.0.

## Cause

`checkReplaceable` recognizes an earlier copy by its owner and modification time.

## Fix

Open; none tried. Without the comparison of times, `get` would replace the user's unrelated write-protected files, as in
copies-12.

## Test

`TestGetRefreshesOwnCopyOfChangedReadOnlySource`, an expected failure.
