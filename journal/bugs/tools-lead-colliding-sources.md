# `put -r` and `get -r` silently kept one of two colliding files

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** `put -r a/out b/out DIRECTORY` exited with 0 although both had a file of one name.
- **Cause.** Only the arguments were checked for collisions.
- **Fix.** When directories are merged, each file is.
- **Cost.** Such a copy keeps its paths in memory.
- **Test.** `TestMergedSourcesMustNotShareAFileName`
