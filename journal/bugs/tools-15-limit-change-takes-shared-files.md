# Raising a limit moved hard-linked files into the project

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Usage jumped by the size of a linked reference file, and writes gave `EDQUOT`.
- **Cause:** Every `quota set` walks the tree, and took any file that was in no project.
- **Fix:** A command that changes the limit of an existing project takes no file with links outside the tree.
- **Rejected or failed:** Never taking such a file would exempt a whole tree that has a copy made by `cp -al`.
- **Test:** `TestChangeOfLimitTakesNoSharedFile`.
