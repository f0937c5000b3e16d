# `restore` returned files that were moved into a private directory

- **Found by** an independent model that tested access control.
- **Symptom.** After `mv public/run private/`, any user could restore `public/run`, with extended attributes that were set later.
- **Cause.** Three code paths each had a part of the permission check, and none looked at the present ancestors.
- **Fix.** Every past state comes from `pastAccessChecker.readPastState`. It checks the inode and its ancestors, at the instant and last. A
  file has no parent pointer, so another user gets it only if its last name is the one asked for, or is in the restored tree.
  Extended attributes have no history. From format 3 an inode records when one was last set, and a file whose name ended before that is
  restored without them (`TestRestoreOmitsXattrsThatWereSetUnderUnknownName`).
- **Rejected.** Refusing every renamed file would fail a colleague's `restore --at` after any rename within the tree. Parent pointers for
  files would make each rename a transaction with the file's shard, and stored files would lack them.
- **Cost.** One or two reads for each ancestor. Another user's hard-linked file that lives on outside the tree is reported as a failure.
- **Remains.** The owner and root still get the contents that a file had under a former name, wherever it is now, as the manual promises.
- **Test.** `TestRestoreRefusesWhatWasMovedToPrivateDirectory`
