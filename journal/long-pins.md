# Pins of long work

## Problem

A pin stops the horizon of the whole cluster. Until 0.6.0 the control leader bounded that by expiring the session, which also ended the
locks and uploads of unrelated jobs (bugs/history-1-long-work-expires-session.md). The requirements allow late reclamation, but not that.

## Options

These were compared by reading, not by measurement.

| Option | Result |
| --- | --- |
| A longer limit | Work can last for days, so any limit fails some |
| Ignore an old pin, but keep the session | Locks survive, but sweeps delete live uploads, and a long snapshot never finishes |
| A session per command | Protects the mount's locks from `seal`, but not from its own uploads |
| Never expire a session that renews, and shorten the pins | Chosen |

## The pins

- **Seal.** A hold needs a regular file, so the manifest's blocks are stamped again instead. A stamp reads all copies, so rounds pause
  for ten times their duration. The pin starts with the first block, which a small tree stores last.
- **Restore.** Stamping 4 GiB per file again would cost more than a commit of the prefix, which needs no further protection.
- **Put.** Its pin still starts before the queue for the link. The lag is bounded by the write buffer, and each finished block becomes a hold.
- **Save.** The pin remains during an outage only for a save with a draft, that is with over 16,384 extents.
- **Cut.** Advancing it needs a stamp on every data block of the tree, or marks that are logged before the tree is complete. It remains.
  The shards keep a cut for as long as its client renews it.
