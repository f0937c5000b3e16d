# Faults of a mirror's target

## Problem

Independent models showed that the mirror took a failed read, an empty listing or a missing directory for an answer. It also relied on the
S3 library, which repeats a request for about 10 seconds, and only until its headers arrive.

## Decisions

- **One layer repeats requests.** The library sends each once, so `retryingBackend` sees every failed attempt. Each backend says which errors
  are transient. An outage of 15 minutes costs a long restore nothing. Opening gets 10 seconds, so that a wrong address fails soon.
- **An object that stays unreadable while others are readable is damaged** ([the bug](bugs/operator4-2-unreadable-mirror-object.md)).
- **The progress timeout is on the connection.** A limit for each request would fail slow links.
- **A late deletion is waited out.** S3 accepts a signature for 15 minutes, which bounds how late a request can arrive. The options were:

  | Option | Why not |
  | --- | --- |
  | `If-Match` on each DELETE | A service that ignores the header gives no protection, and no sign of that |
  | Keeping the lock | Each reset would need an operator, who cannot know more than the clock does |
  | A second name for the block | Release 0.6.0 could not read the target |
  | Checking again at the next push | The exit code of the first one would be false |

- **Exit code 0 of a push means that the blocks are present, not that they are intact.** Only `verify` reads everything. Expiry reads just
  enough to know that it removes no better snapshot than it keeps.
- **A partial restore needs `--skip-damaged`.** Scripts rely on a destination that appears only when it is complete. It refuses `/`, because
  a repeated restore there takes a staged tree for complete. Before it accepts a loss, it checks that the target is still mounted
  (`TestMirrorRestoreSkipsOnlyEntriesWithDamagedBlocks`).
- **The descriptor has a copy,** since its salt was the one object whose loss cost everything (`TestTargetSurvivesLossOfEitherDescriptor`).
- **`mirror delete` lowers the cluster's record of the push** when it removes the newest snapshot of a series. It still works without the
  cluster, and then warns (`TestMirrorLagsAfterDeletionOfItsNewestSnapshot`).

## Not done

A call on a directory that hangs has no timeout. A target without room for a lock record refuses `mirror delete`.
