# A reload dropped `root_squash`

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** After `vulcan mount --replace` without `--root-squash`, root had full access.
- **Cause:** The settings that a reload compares were a list, which lacked that one.
- **Fix:** A reload compares every exported field of `fuse.Options` unless it is tagged as free, and so any future one. That includes the
  certificate's scope. A predecessor of 0.6.0 reports no options, so `--root-squash` is read from its arguments.
- **Cost:** A reload that changes `root_squash`, `allow_other` or the scope is refused. An edit of those in the configuration file is not detected
  while the predecessor is of 0.6.0.
- **Test:** `TestReloadKeepsRootSquash`, `TestReloadComparesAllOptionsThatAreNotFree`.
