# `put` changed the mode of an unrelated file

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** After a link in the path was switched during the copy, another 0600 file became 0644.
- **Cause.** The mode, the group and the time were each set by path.
- **Fix.** The save moved into the client, resolves its path once and works by inode.
- **Not reproduced.** A changed mode after a save that a quota refuses: the write fails before the mode changes.
- **Cost.** The Go package exports `SaveCopy` and `GetUID` for the command.
- **Test.** `TestPutIsNotRedirectedByChangeOfItsPath`
