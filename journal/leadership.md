# Moving leaders off impaired and overloaded nodes

## Problem

Raft replaces a leader that its followers cannot hear, and no other. On 17 machines, 40 ms of delay and 3% loss on one metadata node
cut the wave from about 200,000 jobs an hour to 25,000 while `status` was healthy. One cut link hung every rename across its shards.
Leaders were spread by count, and at 12 nodes the busiest took six times the calls of the median.

## Options

| Option | Verdict |
| --- | --- |
| Clients report the latency of their calls | It mixes load, lock waits and links, and a node without leaders gets no calls that could clear it |
| Observers report to the control leader | That leader may be the node that they cannot reach |
| Each node decides for its own groups | Nodes that disagree pass leaders back and forth, and clients learn nothing |
| Relay transactions through a third node | Cures only the cut link, and needs a second mechanism for the other faults |
| Probes, reported to every node. The control leader's verdict goes into the map, and the others use theirs only while that leader is impaired or missing | Chosen |

The rejected options were not built. Three measurements separate a fault from load: the minimum latency of a window instead of its
median, the node's probe of itself, and TCP's retransmissions less the reported duplicates. The last also names a storage node with 3% loss.

An impairment does not change a group's preferred leader. That list is in the group's own log, which the impaired leader would have to
write, and the emergency move would be followed by a second one. The planner instead charges a shard's load to the node that really leads it.

## Measurements

Three metadata nodes, six storage nodes and three mounts in network namespaces, on a 32-core machine with a load average of 80 to 1,300.
Each cell has the time until `status` named the node, and the longest call of a healthy client. No job failed. One run each, unless a range is given.

| Fault | Metadata node | Storage node | Mount |
| --- | --- | --- | --- |
| 40 ms and 3% loss | 3.7 s; 1.1 to 1.9 s | 17 to 26 s; 0.3 to 0.6 s | 9 s; 0.3 s |
| 30% loss | 4.1 to 6.8 s; 5.3 to 6.4 s | 16 s; 1.1 s | 11 s; 0.3 s |
| 1 Mbit/s | 3.6 to 6.2 s; 4.2 to 5.4 s | 10 s; 0.4 s | 11 s; 0.3 s |
| One-way cut | 5.1 s; 2.0 s | 4.5 s; 0.6 s | 14 s; 0.9 s |
| One cut link | 3.8 to 4.5 s; 0.5 to 4.5 s | 11 s; 0.5 s | 9 s; 0.9 s |
| Large packets dropped | 3.7 s; 3.0 s | Within 30 s; 0.2 s | 8 s; 0.9 s |

The rate with the fault, over that with the node killed, should be 0.8. This machine cannot establish that: two runs of one scenario
differ by a factor of two, and a killed node frees processors that all nodes share.

| Fault | Metadata node | Storage node | Mount |
| --- | --- | --- | --- |
| 40 ms and 3% loss | 0.76, 0.79 | 0.63, 1.25 | 1.10 |
| 30% loss | 0.86 | 0.88 | 0.75, 1.36 |
| 1 Mbit/s | 0.85 | | |

With 64 jobs per mount, for 90 s on 3 metadata nodes and 45 s on 12, no node was impaired and no leader moved.
With all load on the four shards of one node, two moves within 10 s changed the calls per second from 12, 4,556 and 14 to 1,851, 3,033 and 2,979.
Moving leaders cannot help if one shard is hot; splitting its directory does. A slow disk was not measured.

The probes cost a metadata node 12 KiB each way per second and observer. By calculation that is 0.7 MB/s with 12 nodes and 2,540 clients.

## What was wrong at first

- At 30% loss a call took 8.5 s. The impaired control leader had stepped down by itself, so no node applied its verdict, and that node's round
  trips had stretched everyone's election timeouts. The verdict now also applies without a control leader, and followers ignore those round trips.
- All groups of an impaired node went to the same successor. Transfers and takeovers now choose differently in each group.
- A node whose probes all failed while a few heartbeats passed was neither impaired nor down in one sample of `status`.
- A client's failed link was a warning, so `status` was healthy while that client got `EIO`. If the link was that to the control
  leader, the report did not arrive either. The other nodes now relay it.

## Not solved

A client that alone cannot reach a metadata node cannot use its shards. That needs a relay that preserves the client's identity.
