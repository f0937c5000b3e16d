# `fstat` reported the size of another, unused `O_RDWR` open

Found by an independent model that tested the fixes of reads and sizes.

## Symptom

After a save, `fstat` gave 100 bytes for a descriptor that read 9,000. Also in 0.4.0.

## Cause

Clean copies of one version counted as equal, so the mount guessed a handle. But a stat rebases only an unused copy.

## Fix

The mount identifies the descriptor also if only some copies are used. Each such `fstat` costs a helper call.

## Test

`TestPageCacheWithSeveralOpens/FstatBesideAnUnusedOpen`.
