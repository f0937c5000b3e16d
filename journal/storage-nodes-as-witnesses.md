# Storage nodes reveal outdated metadata

**Problem.** A metadata node that was replaced while it was down ([quorum-1](bugs/quorum-1-replaced-replica-continues.md)), or whose cluster
was restored from a backup ([runbooks-4](bugs/runbooks-4-lost-metadata-returns.md)), has no record of that. Both were held to be undecidable.
That was wrong: the arguments considered only metadata nodes, but every storage node has received the later map.

**Design.** Each storage node keeps the header and the metadata nodes of its newest map in a file, and serves them to any restore of its cluster.
`declare-lost` needs the answers of most storage nodes, and refuses while a metadata node in the newest record is absent. The control leader
opens a session only within a minute of evidence: heartbeats of most storage nodes, or more nodes that confirm it than name a later restore.

| Option | Verdict |
| --- | --- |
| Each starting client asks some storage nodes | Not built. It adds connections to every command, and does not protect clients of 0.5.0 |
| One heartbeat is evidence | Not sufficient: a storage node can return together with the lost metadata nodes |
| A storage node's answer stops a metadata node | Rejected: a test restore that has taken one node would stop the cluster |
| The record is only in memory | Not sufficient: after a power loss, the storage node takes the outdated map |

**Cost.** No client can connect, and no backup can start, once all storage nodes have been unreachable for a minute or since the last election.

**Limit.** Outdated metadata is still accepted if it returns with outdated storage nodes while fewer informed ones answer. A storage node that
has restarted and still waits for its restored metadata does not answer.
