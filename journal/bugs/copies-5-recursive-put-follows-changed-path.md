# `put -r` was redirected by a change of its destination path

- **Found by** an independent model that tested the second fixes of the file commands.
- **Symptom.** After a link was switched, it overwrote another tree's files and changed its mode.
- **Cause.** Each file and each final `chmod` resolved the whole path.
- **Fix.** `put` binds each directory to its inode. `get` resolves the symbolic links of each directory once. It still does not follow a rename of a local directory, which its test marks as an expected failure; calls relative to a descriptor were not tried.
- **Cost.** One more lookup for each directory.
- **Test.** `TestRecursivePutIsNotRedirectedByChangeOfItsPath`, `TestRecursiveGetIsNotRedirectedByChangeOfItsPath`
