# A second copy revokes a default ACL's grant

Found by an independent model that tested the fixes of reads and copies.

## Symptom

After `put` or `get` of a 0600 source and then a 0640 one, a user named in the default ACL cannot read the file.
A regression since 0.4.0 for `get`.

## Cause

`KeepACLRestrictions` writes the old mask into the named entries.

## Fix

Open; none tried. The mask of an earlier copy is indistinguishable from that of a deliberate `chmod`, so ignoring it would
reopen copies-1.

## Test

`TestPutOfWiderModeKeepsGrantOfDefaultACL`, an expected failure.
