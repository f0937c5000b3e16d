# `restore` treated empty and zero values as absent, and other argument errors

**Found by** an independent model that tested upgrades and the operator's tools, as finds or leads. The fixes have no cost.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--to ""` and `--deleted-within 0s` overwrote the file, and the path `""` with `--at` copied the root | The zero value means "absent" | They are errors | `TestRestoreRefusesEmptyAndZeroArguments` |
| `get FILE LINK > out` replaced a link like `/dev/stdout` | Its target is then a regular file | A link to a standard stream is refused | `TestGetKeepsALinkToItsStandardOutput` |
| `get -r / DIR//` gave `ENOENT` | The root's base name `/` made the target equal the argument | That name becomes `.` | `TestGetCopiesTheRootIntoAPathWithTrailingSlashes` |
| `restore --at` gave an empty file the `mtime` of its later save | The first save keeps no earlier `mtime` | It is at most the requested instant | `TestRestoreBeforeTheFirstSaveGivesNoLaterModificationTime` |
