# `restore` ignored a `setfacl`, `chgrp` or `chown` of an ancestor

- **Found by** an independent model that tested the second fixes of the file commands.
- **Symptom.** Users who were admitted to the directory after a deletion could read the restored file.
- **Cause.** For the same inode, only the modes were compared.
- **Fix.** The owner, group and ACL are compared too. The comparison for different inodes alone missed `chown`, because it counts an owner as a member of the group.
- **Cost.** Any change of a private ancestor's ACL narrows the copy, even one that admits nobody.
- **Test.** `TestRestoreKeepsProtectionAfterAncestorAdmitsOtherUsers`
