# A storage node that is killed during its start on a full disk may not start again (open)

- **Found by** an independent model that tested the fix of full-disk-upgrade.
- **Symptom.** The next start exits with `ENOSPC`. It succeeds, with all blocks, once space is freed.
- **Cause.** The interrupted start has released the reserve, and another program has taken that space. The index must write to open.
  No fix was tried beyond those of [full-disk-upgrade](full-disk-upgrade.md).
- **Now.** Without any free page, the open fails before Pebble can end the process, and its error names the remedy.
- **Test.** `TestOpenWithoutAnyFreePageNamesTheRemedy`.
