# Releasing the backup of a killed command

**Problem.** A hold was permanent from its first log entry, so a killed `backup create` kept blocks until an operator noticed.

**Design.** A hold names the command's session. The command confirms it after it has synced the file, and before the rename. The control leader
releases a backup that no shard has confirmed once that session has ended. Both begin at the first shard, whose log decides a race.

| Option | Verdict |
| --- | --- |
| Each shard expires its hold after a timeout | Rejected: a slow backup has no bound, and shards could disagree |
| Confirm after the rename | Rejected: a kill in between would leave a backup file whose blocks are collected |

**Limit.** A kill between the confirmation and the rename leaves a listed backup whose complete file has a temporary name. Holds from before a
declared loss are kept, because it may have taken their confirmation.

**The temporary file** has a fixed prefix, and its writer holds an `flock`. The next backup in that directory removes the unlocked ones.
`O_TMPFILE` was rejected, because NFS lacks it.

**Cost.** One list call per shard every 10 s.

**Test.** `TestClusterReleasesTheBackupOfAKilledCommand`, `TestBackupRemovesTheFileOfAKilledCommand`.
