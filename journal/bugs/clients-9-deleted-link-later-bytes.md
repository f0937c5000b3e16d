# A deleted hard link was restored with later bytes

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** `ln a b; rm a; echo later > b; vulcan restore a` gave `later`.
- **Cause.** Only a renamed entry was read at the end of its span.
- **Fix.** Every former entry is.
- **Cost.** A save that follows the removal of a file's last name is no longer restored. A restored tree never had it.
- **Test.** `TestDeletedHardLinkHasItsContentsAtTheDeletion`
