# A gateway that won a claim edited the version from before the other gateway's write

Found by an independent model that tested the gateway and older kernels.

## Symptom

Clients on two gateways incremented a counter in a shared directory, with exclusive opens. About 40% of the increments were lost.

## Cause

A reopen by `smbd` gets the version of its earlier `fstat` (clients-21), although it had waited for the other gateway's claim since.

## Fix

An open with a claim fails with `EBUSY` if another client has replaced that version. The reproduction then lost 0 of 372 increments.

## Cost

An open that overlaps another gateway's write is refused instead of delayed.

## Test

`TestClaimingOpenGetsNoOutdatedVersion`.

## Other options

Opening the newest version would leave the old size in the CREATE response. A client that appends at that size would overwrite the
other gateway's record.
