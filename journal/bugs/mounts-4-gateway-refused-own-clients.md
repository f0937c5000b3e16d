# In a shared directory, a gateway refused the opens of its own clients

Found by an independent model that tested the fix of kernels-1.

## Symptom

Clients of one gateway repeatedly opened, wrote and closed one file. About 1% of the opens failed with "access denied".

## Cause

A refresh can return the result of the gateway's running commit before `localSavedID` has it. An open with a claim took that version for another
client's, and failed with `EBUSY`.

## Fix

While a local commit replaces the reported version, an open with a claim gets the newest version, as it does after that commit.

## Cost

None.

## Test

`TestClaimingOpenAcceptsTheResultOfARunningLocalCommit`.

## Other options

Ignoring the reported version during any local commit would also affect opens without a claim, which need it after another mount's save (clients-21).
