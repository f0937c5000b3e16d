# A reload after a restore put jobs into unrelated directories (final-3)

- **Found by** a model tester. 0.6.0 has it too.
- **Symptom.** A mount ran through `backup restore`, and was then reloaded instead of restarted. A job's `rm ./result` deleted an unrelated file in 9 of 9 cases.
- **Cause.** The successor adopts the kernel's directories by inode number, and the restored cluster reuses the numbers that its backup lacks. A reload compared only the cluster id, which a restore keeps.
- **Fix.** The time of the restore is a fixed setting of a reload, so that reload is refused.
- **What remains.** A running process of 0.6.0 does not report that time, so its reload is admitted. Refusing it in every restored cluster would prevent their rolling upgrade.
- **Test.** `TestReloadIsRefusedAfterARestore`
