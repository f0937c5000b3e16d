# A file's owner restored a version from another user's private directory

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** The owner got a version that was written and overwritten while the file was out of reach.
- **Cause.** Nothing recorded where a file had been, and the owner was exempt if the ancestors were unknown.
- **Fix.** A rename records its source directory in the new entry, and the check follows these. That also shows revisions from before a move inside a bind mount. **Still open** for a file that came back by a hard link, as the destination of an exchange, or before format 3. Refusing all unknown ancestors would hide owners' own versions.
- **Cost.** Format 3: `source_directory` in entries. `history` lists each directory that the file came from.
- **Test.** `TestOwnerCannotRestoreVersionFromPrivateDirectoryOfAnotherUser` (with an expected failure for the hard link), `TestHistoryFollowsMovesInsideBindMount`
