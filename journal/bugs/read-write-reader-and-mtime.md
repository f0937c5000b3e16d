# A save kept an `mtime` older than a read through a read-write descriptor

Found by an independent model that compared the manual and this journal with the promises.

## Symptom

A job read the old version through `O_RDWR` and wrote an output. The input's later save kept the time of its last write, so `make`
took the output for up to date.

## Cause

Only read-only opens counted as readers.

## Fix

A read-write open of existing bytes counts too, except for the saves of its own working copy. It now holds a reader lease, so
another mount's append waits for its answer.

## Test

`TestSavesThatReadersMustNotice/SaveIsNewerThanOutputOfReadWriteOpen`.
