# `restore` overwrote the other names of an unrelated file

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** After `ln -f reference genome`, `restore genome` changed `reference`.
- **Cause.** It saved a version of whatever inode had the name.
- **Fix.** Another inode with several names is replaced by a rename, which a further restore undoes.
- **Cost.** That needs a writable directory.
- **Test.** `TestRestoreLeavesOtherNamesOfReplacingFile`
