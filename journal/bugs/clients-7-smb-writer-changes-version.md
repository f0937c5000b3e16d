# A writable SMB handle moved to another mount's version

Found by an independent model that tested the clients.

## Symptom

Another mount saved between an SMB open and its first read or write. A download had the new version cut to the old size, and an
append landed inside the new version.

## Cause

Only read-only handles of a gateway were marked as used, although every SMB client has the size from its open.

## Fix

Every handle of a gateway keeps the version that it opened. An existing case asserted the move, and was replaced.

## Test

`TestHandlesOfOneFile/UnusedWriterKeepsVersion`.
