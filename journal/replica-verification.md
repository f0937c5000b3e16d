# Verifying a metadata replica after its start

This replaces parts of [disk-loss.md](disk-loss.md). Seven bugs (disks-1 to 4, 9, 10 and 13 in `bugs/`) had two roots: only a copied
directory counted as evidence of a loss, and a peer's report of a rollback deleted replicas.

## Design

| Evidence | The replica votes after |
| --- | --- |
| None | All peers have answered, or 0.6 s |
| An invalid last record | Intact peers that intersect every majority have answered, or all peers' nodes |
| A copy, a log below the high-water mark, a peer's report, a heartbeat beyond the log | Such intact peers have answered, or all peers' replicas |

In each case it votes only for a log as new as those of the peers that answered, until it has caught up.

| Option | Verdict |
| --- | --- |
| Wait for all peers after every unclean start | Rejected: a power loss with one dead node would need an operator |
| Keep the floor of a peer that has fallen silent | Only with evidence. Otherwise a peer that dies with an uncommitted entry would stop an intact majority |
| Delete a rolled-back replica and invite it again | Dropped: it turned one fault into a lost majority. The replica keeps its id and starts a new term, which makes the leader forget its acknowledgements |
| A high-water mark of only the sequence number | It falls after a restore, and would then miss the restore of a later image. It has a start count too |
| Sync the mark with each record | A second sync per commit. It is written before the acknowledgement and synced every second |
| Skip a random number of terms after a start without witnesses | In the simulator the lost history had drawn the higher term, won, and stopped both other replicas. The term now follows the wall clock, on which only this choice depends |

## The undecidable case

Take replicas A, B and C, with C down. In one run A and B lose power, and B and C return. In another, A and B first commit a save, and B's whole machine
returns from a snapshot taken before that. B and C have the same bytes and receive the same messages in both runs. The first must recover without A, so the second does too.
The loss is therefore made reversible and loud: GC waits until A has answered or is removed, A refuses the conflicting log, and `status` names it.

## Cost

- One unsynced write of 20 bytes per log record. It was not measured.
- After a power loss that tore a record, a group of three needs all of its nodes or an operator.
- The return of an old or torn directory causes one election in each of its groups.
- After a restart beside a dead node, GC waits for that node's return or removal.
