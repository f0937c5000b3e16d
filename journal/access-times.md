# Access times

## Problem

Up to release 0.5.0, reads changed no `atime`, although the mount showed `relatime`. `find -atime +30 -delete` removed a reference that jobs read daily.

## What counts as a read

FUSE inodes have `S_NOATIME` (`fuse_iget`), so `touch_atime` does nothing, and a cached read or a mapped page sends no request.

| Option | Result |
| --- | --- |
| Count READ requests | Not built: the most used files are cached, and would look the oldest |
| Drop the cached pages when the atime is due | Not built: 2,500 machines would fetch a 30 GB reference daily |
| Count every open for reading | The first design. An open without a read changed the atime of a new file, which go-fuse's `FstatDeleted` detects |
| Also count each open of a day-old file | The second design. `tar --atime-preserve` and `gzip` call `fstat` after their open, so they preserved the present time, and a nightly backup kept every file from a purge |
| Count READ and copy requests, opens of files that may be cached or are empty, and open files every hour | Chosen. An open that counts without a read only keeps a file longer |

The flags of the mount are not in a request either. A background report reads the mount table instead, so it follows a remount.

## Reports

Each client has a queue per shard, which it sends after 1 s if an atime is a day old, and otherwise after 30 s. The leader drops reports that
are no longer due and merges the rest, with one entry in flight. So 2,500 readers of one file cost 2,500 calls and about one log entry per day.

A late report must not undo `touch -a` or `tar --atime-preserve`. Comparing the stored atime with the one that the reader saw fails for `tar`, which
restores that very value. Comparing the read with the ctime loses the read of a file that is then renamed. So an inode records when its atime was set.

## A wrong guess about leases

The first plan let leases show an old atime until they expire. But a busy client extends its leases indefinitely, so the machine that runs the purge could
keep a month-old atime. The leader now puts the new time into the holder's queue of recalls. The holder updates its copy and keeps the lease, and nothing waits.

## Cost

`bench wave --jobs 200` ran alternately on two default and two `noatime` mounts of one cluster, on three cores of a machine with a load of about 50.
The defaults reached 78, 105, 64 and 84 thousand jobs per hour, and `noatime` 86, 78, 80 and 82 thousand. The means differ by 1%, but that noise could
hide 10%. Both kinds queue their reads, so this compares only the reports.

With 120 shards the reports were two calls and log entries per job, so they now go [through a relay](reads-at-full-size.md#changes).
