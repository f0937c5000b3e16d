# `put` and `get` into `LINK/..` wrote to the wrong directory

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** An unrelated file was overwritten, with exit code 0.
- **Cause.** `path.Join` applies `..` before symbolic links.
- **Fix.** Paths are concatenated.
- **Cost.** None.
- **Test.** `TestPutAndGetWriteThroughNoLinkInDestination`
