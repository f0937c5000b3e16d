# Round trips of a single caller

**Problem.** Over a network, `tar x`, `rm -r` and `du` were behind the best peer. These are the serial round trips, from the mount's counters
for 315 files in 18 directories. A mutation takes two: one to the leader, and one from there to a follower.

| Tool | Before | Now | Why |
| --- | --- | --- | --- |
| `tar x` as root, per file | Create 2; chmod 2, with the put in parallel; commit 2 | The same | Permissions change before their call returns. A commit at the chmod would save one round trip, but publish a file that is not closed |
| `rm -r` or `cp -al`, per file | One mutation | The same | Links and unlinks are linearizable, so each is logged before it returns |
| `du`, per directory | Three reads: its state, its listing, and the states of its files | One read, ahead of the walk | 55 reads became 27 |
| `grep -r` or an import, per small file | One get, after a read if the inode is on another shard or has changed | Both ahead of the reader, from its third file in a directory | |
| `ls -l`, per such inode | One read | Likewise | |

Every prefetch only fills the lease cache or the block cache, so a wrong guess is never stale. Each use allows four further prefetches,
which bounds the waste. **Costs:** `find` now leases the contents of directories with up to 256 entries instead of 16, and a writer
on another mount must recall those leases. A program that reads two small files of a listed directory fetches up to four more.

**Failure.** The first prefetch of siblings used only leased states. It worked in a new tree, and did nothing once `cp -al` had
recalled them, nor would it in a conda environment.

