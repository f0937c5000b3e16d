# `restore` narrows a mode after the removal of an ACL entry

Found by an independent model that tested the fixes of reads and copies.

## Symptom

After a user is removed from a private directory's ACL, `restore` returns a 0664 file as 0600.
A regression since 0.4.0.

## Cause

`restrictCopy` treats any unequal ACL as wider.

## Fix

Open; none tried before the release. It needs a subset comparison of ACLs, because removing an entry can also admit a user.

## Test

`TestRestoreKeepsGroupAccessAfterRemovalOfAncestorACLEntry`, an expected failure.
