# Metadata nodes with an empty, old or copied disk (N6)

## Problem

Raft assumes that a voter never forgets. An emptied directory, or one restored from a copy, breaks that: with one lagging
peer it elects a leader that lacks committed entries. The node must rejoin without a flag or an operator.

## Options

| Option | Why not |
| --- | --- |
| The control group assigns replica ids | The control group's own replicas need the same repair, so it cannot be a prerequisite. |
| Leaders create replicas by sending to them, with tombstones for deleted ids | An emptied disk loses its tombstones, and a delayed message recreates the old id. |
| **A node creates its replica with a random id when a leader invites it** | Chosen. No message can revive an id, and a new member and an emptied one are one case. |

The old voter is removed before the learner is promoted. In the other order, three live replicas of four would all be
needed for the removal.

## Where the design was too weak

The design says that a copied node must "hear from enough peers to intersect every majority", and compare its state with
what they last saw of it. That is not enough. A leader learns how far a follower's log has come from the acknowledgement
that commits an entry, and can crash before it logs that knowledge. All peers then approve the copy, and it votes for the
peer that lacks the entry. Logging the knowledge before replying would cost a second fdatasync per commit.

So the copy also takes a vote floor from the peers' logs, and votes for no log below it.
`TestN6CopiedDiskDoesNotElectAShorterLog` fails without the floor. Always rejoining under a new id would be simpler, but
then a cluster whose directories were all moved could never elect a leader.

## What the simulator found

All were groups that stayed without a leader, or replicas that stayed unverified, for ever. None lost data.

| Seeds in which it showed | Cause | Fix |
| --- | --- | --- |
| 2 of the first 822 | Followers wrote the commit index lazily. After a power loss they forgot that a promotion was committed, and needed the vote of a disk that was then lost. | The commit of a configuration change is logged at once. |
| 1 of the first 822 | A voter with an old configuration had no address for the only possible candidate, and dropped its own vote. | Replicas remember the addresses of recent candidates. |
| 5 of about 2,400 | "Copied" was a property of the node. One stale replica of a group that had moved away kept it so. | It is logged per replica, and any replica can tell a stale one that it was removed. |
| 1 of 5,000 | A copy was verified and served for 5 s. Then a node that was not its peer reported the rollback, and it deleted all replicas, one of them in a group that was down to two voters. | A replica that all of its peers verified is kept. |
| 1 of 10,000 | A removed replica deleted itself before the slow disks of two others had the commit of its removal. Then the power failed, and the third lost its disk. | A removed replica is told 2 s after the change. That narrows the window; it does not close it. |
| 1 of 2,000, after 0.2.0 | An old disk without replicas was invited by a leader that did not know its later history. The new replica became a voter, and its node restarted. Another peer then reported the rollback, and the intact replica was deleted while the third was being replaced. | Creation ids, below. |
| 1 of 10,000, after 0.2.0 | Two initial members had left the cluster and been emptied. The third lost its disk, and refused invitations until an initial member of that cluster answered. The three then created a second, empty cluster. | An initial member accepts at once the invitation of a node that is not one. |

Two more failures among the first 822 were the simulator's: it destroyed a second disk before the first was verified.
`Status.IsSettled` had claimed otherwise, so that was fixed too. For the same reason `vulcan status` now uses each
member's own report, because the leader's is stale for one heartbeat after a replacement.

Thinking about the fourth row showed a hole that no seed had hit: peers from an old configuration need not intersect the
majorities of the current one. A peer that knows an unknown voter no longer counts as a witness. That rule
was too strict at first: in 1 of 10,000 seeds the peers were behind the copy, knew a voter that it had removed, and the
group never regained a majority. The rule now applies only to a peer with a higher commit index.

## Late reports

A peer can report a rollback after the node has created replicas and restarted. Deleting those leaves a group down permanently if it is
replacing another voter. So each start that creates a replica adds a creation id to all later envelopes of the disk, and peers track the log's
length under each id. A report spares the replicas whose ids are newer than every id that the peer has seen with a longer log. The node then
keeps its disk id, and tells its peers how many of its ids are retired.

| Rejected | Why | Test |
| --- | --- | --- |
| A new disk id with a node's first replica (a0abfb4) | A node that had kept an old replica still deleted the new one | `TestN6LateRollbackReportDeletesOnlyOlderReplicas` |
| Sparing replicas by their age | The new disk id would hide a second rollback from the other peers | `TestN6LateRollbackReportHidesNoLaterRollback` |
| Sending only the ids of existing replicas | A rollback revived a deleted replica that the reporter had never seen | `TestN6RollbackRevivesNoDeletedReplica` |
| A new disk id after sparing a replica (450dde4) | It hid a second rollback from a peer of 0.2.0, and the replica elected a leader that lacked commits | `TestN6LateRollbackReportHidesNothingFromAnOlderRelease` |
| Dropping the reported ids (450dde4) | A second restore revived a deleted replica that the next reporter had never seen | `TestN6SecondRestoreRevivesNoReportedReplica` |

## Remaining limits

- If all initial members run with empty directories before a leader invites one of them, they create a new cluster with another id.
  They cannot tell that from a first start. The old cluster loses only their replicas, and takes them back once they are emptied again.
- After 16 starts that created replicas, new ones share the last creation id, so a late report can replace them too.
- A second disk lost while the first is being replaced is a lost majority. There is no tool that forces a group back
  from one replica; the way out is a backup.
- A log that is damaged before its last record stops the node with an error. An operator must empty the directory.
