# Storage nodes reveal outdated metadata

**Problem.** A metadata node that was replaced while it was down ([quorum-1](bugs/quorum-1-replaced-replica-continues.md)), or whose cluster
was restored from a backup ([runbooks-4](bugs/runbooks-4-lost-metadata-returns.md)), has no record of that. Both were held to be undecidable.
That was wrong: the arguments considered only metadata nodes, but every storage node has received the later map.

**Design.** Each storage node keeps the header and the metadata nodes of its newest map in a file, and serves them to any restore of its cluster.
`declare-lost` needs the answers of most storage nodes, and refuses while a metadata node in the newest record is absent. The control leader
opens sessions once a storage node has confirmed its metadata while none names a later restore. The metadata nodes pass the time of that
confirmation on in their heartbeats, so it holds while any of them runs: a restore begins by stopping them all. Every 5 s the leader asks the
storage nodes without a heartbeat again. It takes a restore for a test only if that is later than the confirmation, and has fewer nodes.

| Option | Verdict |
| --- | --- |
| Each starting client asks some storage nodes | Not built. It adds connections to every command, and does not protect clients of 0.5.0 |
| A confirmation lasts a minute, and one term | Built first. No client or backup could start in a total storage outage, which 0.5.0 allowed |
| More nodes confirm than contradict | Built first. A site that returned with its metadata and most storage nodes served the old tree |
| One heartbeat is evidence | Not sufficient: a storage node can return together with the lost metadata nodes |
| A storage node's answer stops a metadata node | Rejected: a test restore that has taken one node would stop the cluster |
| The record is only in memory | Not sufficient: after a power loss, the storage node takes the outdated map |

**Cost.** After all metadata nodes have been down at once, no client connects and no backup starts until a storage node answers. A test
restore that has taken a storage node then blocks sessions until that node stops, and the error names it. Storage nodes of 0.5.0 have no
record. `declare-lost` first took them for absent and refused; they now count as answers.

**Limit.** Outdated metadata is still accepted while an outdated storage node answers and no informed one does, or if it was cut off instead
of stopped. Those nodes receive the same messages as without a restore. A storage node that has restarted and still waits for its restored
metadata does not answer.
