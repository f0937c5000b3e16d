# `put` failed after a rename of an ancestor

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** A stream's data stayed under its temporary name. `put` also failed at a dangling link.
- **Cause.** The final rename and the cleanup resolved the path again.
- **Fix.** Both use the directory's inode.
- **Cost.** None.
- **Test.** `TestPutOfStreamSurvivesRenameOfAncestor`, `TestPutWritesThroughDanglingLinkThatIsItsArgument`
