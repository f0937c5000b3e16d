# `restore` published a file of a private directory

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** A 0644 file from a deleted 0700 directory was restored into a new 0755 directory of the same path.
- **Cause.** Only the permissions of the two files were compared.
- **Fix.** Each private ancestor of the source needs an ancestor of the destination that is as private. Otherwise the copy's mode is narrowed. A destination outside the source's directory is exempt, because a restored tree has the modes of its instant.
- **Cost.** A few reads for each ancestor, once per restore. The mode can be narrower than necessary if groups or ACLs differ.
- **Test.** `TestRestoreKeepsProtectionOfFormerAncestors`
