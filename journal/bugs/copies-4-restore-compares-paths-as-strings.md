# `restore --to` lost the protection of a source that was named through a link

- **Found by** an independent model that tested the second fixes of the file commands.
- **Symptom.** A file from a 0700 directory became world-readable.
- **Cause.** Destinations outside the source's directory were exempt, and the paths were compared as strings.
- **Fix.** The exemption is deleted.
- **Cost.** A user who restores out of a private directory to share a file must run `chmod`.
- **Test.** `TestRestoreToAnotherPathKeepsProtectionOfFormerAncestors`
