# A configured `../data` ignores a symbolic link to the configuration directory

- **Found by** a model that read the code.
- **Symptom.** One file named two data directories, depending on the path through which it was loaded.
- **Cause.** `filepath.Join` removes `..` lexically.
- **Failed attempt.** Resolving the path as the kernel does, unless only the lexical one exists. A model that tested this started an upgraded node before its disk was mounted: it rebuilt its data at the other path. That was worse, so it was reverted.
- **Still open.** Always resolving the link would move the data directory of upgraded nodes, and refusing such paths would stop them.
- **Test.** `TestLoadResolvesParentOfASymlinkedDirectory`, an expected failure.
