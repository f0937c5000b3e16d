# Splitting hot directories

## Problem

At 64 clients, release 0.3.0 sent six times as many calls to the metadata node of the run directory as to the median
node, and listing that directory took up to 9 s. A prototype that split it at mkdir raised the mid-run rate from 3,422
thousand jobs/h to 5,025 with 4 partitions and 5,610 with 12 (single runs). It could not split a directory in use.

## Options

| Design | Verdict |
| --- | --- |
| Split every directory at mkdir | Every listing, chmod and rmdir pays, for the few directories that need it |
| Freeze the directory and copy its entries | Not built. The hottest directory stalls at its peak, and intents, leases and former entries must move too |
| Move entries gradually behind a cursor | Not built. No stall, but a name changes its owner while in use, and listings must follow the cursor |
| **Move nothing: the directory keeps the hashes of the names that it has** | Chosen |

With the last, only absent names change their owner, at one log entry, and the split is an ordinary transaction with the
existing recovery. The refusal of the old owner is a stored result, so a retry never runs on two shards. The price is a
layout of 4 bytes per retained name, which each client fetches once, and that the retained names stay on one shard. That
suits a directory that splits at about 1,000 entries. It does nothing for one that is already huge, so those stay unsplit.

The lower limit is one page, so that a listing which could be one instant's still is. A single writer, such as `tar`, gains
nothing from a split and would pay for renames across shards, so it splits a directory only at 16,384 entries. These
thresholds are reasoned, not tuned.

## Wrong guesses

- **The client sums the partitions for `stat`.** That was built first. But `mkdir -p` and `shutil.move` stat the run
  directory in every job, which would add up to 32 reads to a job that should have 20. The directory's leader now reads
  them, and concurrent callers share the next read to start, so the answer is still current.
- **A listing is complete at `opendir`.** POSIX allows it, but a local disk shows files that are created between `open`
  and the first `getdents`. So `opendir` does the bulk, and the first read asks again.
- **A cursor into a log of changed names suffices.** A staged rename takes effect before its entry is rewritten. Every
  answer therefore includes the names that have an intent.

## Evidence

Ten planted bugs were each caught by `TestSplitDirectoriesAreLinearizable` within its default 150 seeds. The rarest were a
split that ignores a pending rmdir (1 seed), a listing that believes a name's former owner (1), and changes without
intents (4). The correct code passed 4,000 seeds, and 150 of the `split` scenario with Raft and disk faults.

On real processes, three mounts filled six directories with 56,223 entries while a metadata node was killed seven times. All
six split. No call failed, 472 concurrent listings omitted and repeated nothing, and `fsck` found no problem.

In a wave of 2,000 jobs on 4 mounts of one loaded machine, the run directory split by itself. Its 50 listings had a maximum
of 154 ms. The 34 incremental ones took 10 calls each, whatever the size. The mounts fetched a layout 7 times.

A split cannot help where the kernel's locks are the limit. In one run of `hotdir` on 8 mounts of one machine, without
splits, the renames took 6.5 s into one directory and 7.1 s into 256: a mount makes one such rename at a time. The
creates took 5.0 s and 1.3 s. The other five runs of that comparison hit its 35 s limit, so it gave no timing with splits.

## Sibling directories

The first 16 subdirectories stayed with their parent, so one shard had 16 of `work/00` to `work/ff` beyond its share, or all
of a run with 16 buckets. Load is no signal at their mkdir ([directory-placement.md](directory-placement.md)), but the name is:
two hexadecimal digits now select consecutive slots. For other naming schemes, the new subdirectories of a hot directory
spread. Lowering the 16 instead would make a transaction of the mkdir and rmdir of nearly every job. Not timed.
