# Mirrors

## Problem

A backup has only metadata, and a snapshot stays in the cluster, so the loss of the site lost every file.

## Decisions

- **A root is recorded after its blocks (S2).** A push omits a subtree only if its hash equals that of the same path below a recorded root.
  It never infers children from a tree block that is present, because uploads complete in any order.
- **Resumption has no state of its own.** The next push asks the target about each block of the difference. A file of checkpoints would
  save those requests, but could outlive the blocks that it lists, and would tie a push to one machine.
- **Newest first.** After an outage, the lag then ends with the first snapshot. Older ones are differences from their neighbours.
- **The base can come from the target.** The cluster may have expired the last pushed snapshot, so a tree block that the cluster lacks is
  read from the target.
- **Shared and exclusive locks.** The first design had one lock with a manual takeover, so every killed push would have needed an operator.
  Two pushes cannot harm each other, because all their writes are idempotent. Only deletion needs the target alone. Each process writes its own
  record and then lists the others, which needs no conditional write. A lock is removed automatically only if its process is certainly
  gone: the same boot, the same PID namespace, and no such process. An expiry by time was rejected, since a paused deletion would resume.
- **The cluster's record of a push leaves the series' revision alone.** Otherwise a push of many small snapshots would restart the marks of
  a long `snapshot create` again and again.
- **The lag counts from the first snapshot that the target lacks, or that the schedule owes.** The age of the copy would alert for ever on
  a finished run that was pushed once. Without the schedule's term, a stopped timer would show no lag.
- **An unreadable newest record fails the restore.** The records' names sort by time, so the command can tell that it is the newest.
  Restoring the one before it with exit code 0 would lose data silently.

## What failed

Once owners could create snapshots through their mounts, the call that changes a series admitted client credentials, and so did the record
of a push. A test by hand found that a mount's key could write the location and key file that `erase` later opens. It needs an administrator again.

## Not done

A restore remembers each inode that it creates, in order to remove a partial tree, so its memory grows with the number of files. An interrupted
restore creates all files again, and saves only the download of large blocks.
