# An SMB open returned the size of another version than its handle read

Found by an independent model that tested the clients.

## Symptom

While another mount rewrote a file, a quarter of the CREATE responses had an older size, so a client that trusts it cut its
download.

## Cause

Samba takes the size from an `O_PATH` descriptor, and then reopens that descriptor. The reopen got the newest version.

## Fix

On a gateway, a reopen by `smbd` gets the version of that thread's first `fstat`. Both steps are within one SMB open, so that version
is new enough. Other programs may hold such a descriptor for long, and still get the newest version. So does `smbd` after a save by
the gateway itself, whose handles share their bytes.

Two earlier attempts took the version of the last `stat`, and of the last `fstat`. That passed only while the kernel cached
attributes: Samba's permission check makes both calls again, and does not report their size.

## Test

`TestCreateResponseHasTheSizeOfTheHandlesVersion`.
