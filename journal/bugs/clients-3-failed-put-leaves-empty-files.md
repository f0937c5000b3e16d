# A failed `put -r` left empty files

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** After any error, 1 to 6 files had 0 bytes.
- **Cause.** A cancelled create took effect but returned an error, so nothing removed the file.
- **Fix.** As in [clients-2](clients-2-put-unlinks-other-writer.md). The temporary name is removed whatever the create returned. A repeated
  copy also failed on the read-only files and directories of the first, and now replaces or reopens them.
- **Test.** `TestFailedRecursivePutLeavesOnlyCompleteFiles`, `TestPutOfReadOnlyTreeCanBeRepeated`
