# A creator's `ftruncate` did not shorten a later save

Found by an independent model that tested the fixes of reads and copies.

## Symptom

After a create with `O_TRUNC` and a save of 10 bytes by a second open, the creator's `ftruncate` to 5 left 10 bytes.
A regression since 0.4.0.

## Cause

The creator's copy stayed on the empty version, so the call was an extension, which merged with the longer save.

## Fix

An unused creator's `ftruncate` first moves its copy to the newest known version if it shortens that version. An extension
stays on the empty version, so that its writes do not land on another writer's bytes. A creator that has already read or
written is unchanged.

## Test

`TestCreatorTruncatesSaveOfAnotherOpen`.
