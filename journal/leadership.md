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

## One client cut from one node

| Option | Verdict |
| --- | --- |
| Another node forwards each call and asserts the caller's identity | Scope, audit, revocation and admission would each need a second path. Not built |
| Move the leaders | One client could then move them. Not built |
| Another node forwards the TCP connection, and TLS stays end to end | Chosen. Nothing above the connection pool knows of it |

The trigger is a failed dial or three consecutive TCP timeouts, never a call's latency: 2,540 clients must not send a saturated leader
new handshakes. Probes stay on the direct path, so the link is still named. In `mount-links`, with each direction of the cut, the
longest round of seven file operations took 1.8 to 2.7 s, the fastest recall of each directory at most 7 ms, and `status` named the links after 9 s.
Blocks are not tunnelled, since a cut rack would send its data through the metadata nodes. With only three storage nodes, a client that is cut from one cannot save.

## False impairments at full size

The logs of the healthy full-size runs show three rules firing. They do not have the reports, so the causes are inferred, and
`overload_test.go` models them. The old rules impaired a node in that model when one link in 1,000 was bad at a time.

| Logged | Inferred cause | Change |
| --- | --- | --- |
| One lossy link, once | There are 435 links, and one burst stays in the window for 8 s | It must last 16 s, with no loss between other nodes |
| Failed probes, six times on the three replicas of the hot shard | The call rate excused only delay, and any 2 of 45 observers sufficed | Calls that arrive show that the node is reachable. The quorum grows with the observers and with the median node's bad links |
| Failed transfers, on eight storage nodes | Only twice the median load excused a timeout, which a saturated machine cannot reach | While 5% of all test transfers are slow, half the median excuses it, and an impairment takes 18 s instead of 6 |

The costs: a busy node with real packet loss gets only a warning, and two disjoint lossy links get none. The full size was not run again.

## Noise and real loss in the rate comparisons

At a load average of 200 to 400 the ratio of rates was 0.66 to 1.95, so the table counts the healthy nodes' waits per 100 jobs, from their
histograms. One run per figure; the figure with the node killed is in brackets.

| Fault | Count | Before | After |
| --- | --- | --- | --- |
| Mount, 40 ms and 3% loss | Recalls over 24 ms | 62 (0.3) | 1.7 (1.5) |
| Mount, 1 Mbit/s | Recalls over 219 ms | 13 (0) | 1.2 (0), 0.7 (0), 0 (0) |
| Mount, 30% loss | The same | 0.5 (0) | 0 (0) |
| Storage node, 30% loss | Block calls over 410 ms | 5.6 (0) | 0 (0) |
| Storage node, 40 ms and 3% loss | Hedges | 15 (2) | 11 (14) |
| Metadata node, 40 ms and 3% loss | Metadata calls over 219 ms | 0 (0) | 0 (0) |

Two causes were real. A slow mount kept taking leases on what others were about to change; a shard now refuses those after three late
recalls. A fixed threshold would withdraw all leases under overload, so lateness is relative to the median. And one timely answer
made a client trust a lossy storage node again; it now takes up to four consecutive trials.

After the first change, `status` often missed the mount at 1 Mbit/s: the rate limiter's 70 kB burst passed every probe unless other traffic
used it up. Tolerating gaps in the confirmation was not enough (2 of 5 runs over 30 s), nor was probing faster after one slow probe (6 of 9, with
waves that ended after 10 s). With every eighth probe sending 48 KiB as well, eight runs took 10 to 23 s. That adds 37% to the probes' bytes toward a node.
A client that is not a witness probes too rarely for this, and is named only if its own traffic reaches the limit.

Not explained: with the mount at 1 Mbit/s, four ratios of rates after these changes were 0.72, 0.89, 0.66 and 0.72, although at most 2.4 recalls
per 100 jobs took over 219 ms. That needs a run on separate machines.

## A client whose uploads fill its link

On separate machines, a mount that ran jobs was limited to 1 Mbit/s for 30 s, and `status` did not name it. The harness had missed
this because its faulty mount uploaded nothing and its queue held 200 ms. With 16 uploads and a queue of 4 s (`wave-mount-saturated`),
`status` named the mount after 12 s and then omitted it in 4 samples within 30 s. The inferred cause: link reports time out after 2 s, and each counts for 1.5 s.

| Option | Verdict |
| --- | --- |
| Longer timeouts and lifetimes of reports | A longer queue defeats them. Not built |
| Treat a witness's missing reports as a fault | Covers 16 clients, and a command that exits looks the same. Not built |
| The control leader times the gap between its response to a renewal and the next renewal | Chosen. It covers every client, those of 0.3.0 too, and adds no traffic |

The scenario then named the mount after 13 s, and in every later sample. The limit is relative to the upper quartile, so this rule names
nobody if over a quarter of the clients are congested, or if there is only one. The run on separate machines was not repeated.

All 28 `wave-*` scenarios then ran at scale 0.05, at a load average of 220 to 470. No job failed, the longest call took 6.8 s, and naming took
at most 15.3 s. Six missed the rate ratio of 0.8 over 15 s; the ratios ranged from 0.50 to 1.49. Three of the six (`meta-one-way`, `meta-link`, `meta-mtu`) ran at
the same time and had passed before, and `mount-mtu` (0.66) ran once. `storage-slow-disk` gave 0.43, 0.74 and 0.92 in three runs. `storage-bandwidth` gave
0.66, 0.798 and 0.54, which suggested a real loss. An idle machine did not reproduce it.

## Rate ratios on an idle machine

The eight scenarios that had missed 0.8 in any run under that load ran again at 6dc7a7a, on an otherwise idle 32-core AMD EPYC virtual machine.
Up to three ran at a time, on disjoint cores and one shared disk:

```sh
taskset -c CORES vulcan-faulttest run wave-SCENARIO --vulcan bin/vulcan --dir DIRECTORY --scale 0.05 --duration 15s --seed 1
```

Each figure is one run's rate with the fault over its rate with the node killed. No measured run is omitted. The four attempts
of `mtu` on 10 cores could not inject the fault, because nftables was not installed.

| Scenario | 10 cores | 16 cores | Longest call with the fault |
| --- | --- | --- | --: |
| `meta-one-way` | 0.83, 1.07 | 0.85 | 2.2 s |
| `meta-link` | 0.90, 0.87 | 1.03 | 5.1 s |
| `meta-mtu` | | 1.11, 0.82, 0.93 | 2.1 s |
| `mount-mtu` | | 0.91, 0.90, 1.04 | 1.0 s |
| `storage-link` | 0.96, 0.91 | 0.98 | 0.6 s |
| `storage-one-way` | 0.98, 1.02 | 1.09 | 0.6 s |
| `storage-slow-disk` | 1.04, 1.06, 1.04 | 0.95 | 0.4 s |
| `storage-bandwidth` | 0.87, 0.97, 0.87 | 1.03, 1.07, 1.15, 1.14, 0.91 | 0.6 s |

All 30 runs passed, at 200,000 to 380,000 jobs an hour, and `status` named the node within 16.3 s. Neither the code nor the limits changed.

These runs cannot resolve a loss of 10%. A rate is the mean of fewer than ten waves, and single waves differ by up to a factor of two with the node killed.
The nine metadata runs have a median of 0.90 and a minimum of 0.82, so a duration of 15 s can probably miss 0.8 on an idle machine too.
A possible cause, not tested: a faulty metadata node still uses the shared cores and disk, and a killed one does not.
