# History reached files outside a subdirectory or bind mount

- **Found by** an independent model that tested access control.
- **Symptom.** After a directory was moved out of the mount, root and the owner restored files that were created in it later. The test
  showed the same for the earlier history of a directory or file that was moved in.
- **Cause.** The path walk continued in the present state of a moved directory, and root and owners skipped the check of the ancestors.
- **Fix.** Below a former directory, only entries from before its rename count. For every user, the ancestors at the instant must lead to
  the call's root. Owning the top of a tree no longer exempts its files.
- **Cost.** In such a mount, revisions from before a move between directories are found only under the former path.
- **Test.** `TestHistoryStaysInsideBindMount`, `TestOwnerOfDirectoryCannotRestoreWhatItHadWhileUnreachable`
