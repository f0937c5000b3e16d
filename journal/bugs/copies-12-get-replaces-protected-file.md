# `get` replaced a write-protected local file

- **Found by** an independent model that tested the second fixes of the file commands.
- **Symptom.** A colleague's 0444 file was replaced, with exit code 0.
- **Cause.** A rename needs only write permission on the directory.
- **Fix.** `get` checks write access first, with the same exception as `put`.
- **Cost.** A read-only copy must be removed before a changed source replaces it, as with `cp`.
- **Test.** `TestGetRespectsWriteProtection`
