# `put` over a file ignored the source's mode

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** The bytes of a 0600 file landed in a 0644 file.
- **Cause.** The mode was used only to create.
- **Fix.** The mode is narrowed before the save and widened after it. Another user's file is refused if it has more readers than the source.
- **Rejected.** A replacing rename would change the owner, and needs a writable directory.
- **Cost.** A `stat` and a `chmod` for each replaced file.
- **Test.** `TestPutOverFileAppliesModeOfSource`
