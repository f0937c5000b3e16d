# A storage node that was killed during its start on a full disk did not start again

- **Found by** an independent model that tested the fix of full-disk-upgrade.
- **Symptom.** The next start exited with `ENOSPC`. It succeeded, with all blocks, once space was freed.
- **Cause.** The interrupted start had released the whole reserve file, and another program had taken that space. The index must write to open.
- **Fix.** Each failed write of the index releases half of the file, down to 256 KiB. A reserve of 8 MiB then lasts for six releases.
- **Cost.** A large flush on a full disk waits a second for each release.
- **Still open.** A program that takes every release exhausts the reserve. Without any free page, the open fails before Pebble can end the process, and its
  error names the remedy. The reserve file of an earlier release is released at once, until the node has started with free space.
- **Tests.** `TestStoreOpensAfterAnotherProgramHasTakenTheReleasedSpace`, `TestOpenWithoutAnyFreePageNamesTheRemedy`.
