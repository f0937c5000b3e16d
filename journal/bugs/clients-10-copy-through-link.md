# `put -r` and `get -r` wrote through a symbolic link

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** With `latest -> run1` in the destination and a directory `latest` in the source, the files of `run1` were overwritten.
- **Cause.** Any `EEXIST` from `mkdir` was taken for a directory. `put` also wrote files through symbolic and hard links.
- **Fix.** A directory needs a directory by `lstat`. A link at the name of a file is replaced, unless it is the destination argument.
- **Cost.** One `lstat` for each directory.
- **Test.** `TestPutAndGetWriteThroughNoLinkInDestination`
