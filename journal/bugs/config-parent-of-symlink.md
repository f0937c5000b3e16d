# A configured `../data` ignores a symbolic link to the configuration directory

- **Found by** a model that read the code.
- **Symptom.** One file named two data directories, depending on the path through which it was loaded.
- **Cause.** `filepath.Join` removes `..` lexically.
- **Failed attempt.** Resolving the path as the kernel does, unless only the lexical one exists. A model that tested this started an upgraded node before its disk was mounted: it rebuilt its data at the other path. That was worse, so it was reverted.
- **Fix.** The file is refused, with both meanings in the message, only if the lexical and the resolved path differ. Always resolving the link would move the data directory of upgraded nodes.
- **The same kind.** `~`, variables and invisible characters in a path, sizes in bits, and keys in another case were silently misread, and are refused. Expanding `~` was rejected: a service has another home than the file's author, and an upgraded node would move.
- **Tests.** `TestLoadRefusesParentOfASymlinkedDirectory`, `TestPathsThatAShellWouldChangeAreRefused`, `TestErrorNamesTheKey`.
