# A configured `../data` ignored a symbolic link to the configuration directory

- **Found by** a model that read the code.
- **Symptom.** One file named two data directories, depending on the path through which it was loaded.
- **Cause.** `filepath.Join` removes `..` lexically.
- **Fix.** The path is resolved as by the kernel. If only the lexical path exists, it stays in use, so that an upgraded node keeps its data. If both exist and differ, loading fails.
- **Cost.** That error needs an edit of the configuration.
- **Test.** `TestLoadResolvesParentOfASymlinkedDirectory`
