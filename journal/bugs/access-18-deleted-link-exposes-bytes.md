# A deleted public hard link exposed private bytes

- **Found by** an independent model that tested access control.
- **Symptom.** After `cp -p` onto the remaining private link and its removal, another user restored those bytes under the public name.
- **Cause.** A later change was detected by the mtime, which programs set.
- **Fix.** A deleted name gives the state before its deletion, and the shard says whether that version was overwritten.
- **Cost.** One more read.
- **Test.** `TestDeletedHardLinkHasItsContentsAtTheDeletion`
