# A file of another program prevented a restore

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** `Thumbs.db` in `records/` failed every command.
- **Cause.** Every name that did not decrypt was damage.
- **Fix.** Names that cannot be encrypted ones are ignored. The others still count as damage.
- **Cost.** None.
- **Test.** `TestListingsOmitFilesOfOtherPrograms`
