# Shared leases and follower reads

## Problem

With 2,540 mounts the wave reached 31% of linear scaling, and `peak` collapsed ([scale.md](scale.md), item 6). One leader serves
each of the directories at which every path starts. It got 2.7 renewals a second from each client, and when its latency passed half
the lease, the leases lapsed and every path walk became more calls to it. A test machine serves about 34,000 calls a second.

## Options

| Option | Outcome |
| --- | --- |
| Longer leases everywhere | Measured before with 4 s: no collapse in the wave, but a collapse in `peak`. After each failover every rmdir waits that long |
| Each client subleases through one metadata node | Not built. One renewal stream per client, but a sublease must end before the leases of all shards behind it, so it lapses sooner, and every cold lookup takes an extra hop |
| Fixed timeouts for popular directories, without recall | Not built. No state per client, but each client reads each directory again per timeout, and every change waits the whole timeout |
| Long leases on popular directories, granted by reads | Not built. 2,540 clients times 64 directories are 163,000 cold lookups on one leader, and as many lease records |
| **Long leases on popular directories, all delivered by one renewal** | Built. A new client costs the leader one call, and a key costs no memory per client until it is recalled |

A new leader must wait for the expiry of its predecessor's leases. So that this stays 1 s for a job's own directories, the hashes of the shared keys
are logged before they are granted, and only those keys wait 8 s. With that wait removed, `TestN5SharedLeasesAreNeverStale` failed.

Leases do nothing for the last component of a path, which must be a linearizable read. The wave makes 35 of those per job in one
software tree, on one shard. A busy leader therefore tells its clients to read from all replicas. That costs a round trip, so it is not
the default at low load.

## Measurements

`vulcan bench peak --parts metadata` for 10 s, with no leases at its start: 2,560 mounts on 64 machines of 2 cores, and 3 metadata
nodes of 8 cores, a tenth of the full cluster's. One run each.

| Version | Offered per second | Achieved | p50 | p99 |
| --- | --: | --: | --: | --: |
| 0.1.0 | 30,000 | 6,839 | 21 s | 39 s |
| Shared leases and follower reads (e3e98aa) | 30,000 | 28,041 | 496 ms | 4.1 s |
| The same | 60,000 | 14,460 | 8.1 s | 36 s |
| With the four changes below | 30,000 | 28,788 | 113 ms | 963 ms |
| The same | 60,000 | 30,309 | 3.3 s | 14 s |

The gains of shared leases and follower reads were not separated, nor were those of the four changes. The latency at 30,000 a second is
mostly the machines': at 18,000 a second, a TCP connect between two metadata machines took 10 ms at the median and 37 ms at p90.

## What the first version got wrong

It moved the collapse instead of removing it. At twice the capacity the nodes served 130,000 calls a second for 14,000 operations.

1. **Hedges multiplied the overload.** After 500 ms each waiting call asked the other replicas for a new leader, ten times a second,
   and a follower even executed the read again. The shards' metrics omit refused calls, which is why the first full-size runs did not
   show this. A client now sends one such probe per group and interval, and none while the node answers other calls. The same storm
   hit the survivors of every leader failure, during their election.
2. **A lapsed lease still turned into reads.** Lookups of a lapsed shared key now wait for the renewal in flight.
3. **A leased entry was read again if the subdirectory's mode was not leased,** and those two are on different shards near the root.
4. **Followers forwarded every read of a directory** so that the leader could count and grant. They now answer for logged keys.

## Review

A review by another model found that a restart with a lower `meta.lease_duration` let a new leader end its wait too early. That was also true
of 0.1.0. The shard now logs the longest duration in use. It also found that a follower's read during a snapshot installation could
report corruption; such a read now goes to the leader.

Not measured: a shard with more than 1,024 popular directories, where evictions could cost about 10,000 renewals a second.

## Successive leaders

Each new leader waited the whole 8 s again. With the current leader paused for 2 s of every 4 s, a rename failed after 60 s. A leader now logs
the remaining time of each logged key that it is not granting, and each replica counts that from when it applies the entry. The rename then took
9.5 to 9.8 s in nine runs (`TestN5SharedDirectoryMovesWhileLeadersKeepFailing`), against 8.8 s after a single pause.

A leader of 0.2.0 can grant a logged key again without an entry. The times are therefore valid only in the next term, and are not stored, since a
replica of 0.2.0 would keep an unknown field that it does not update.

A review of the 12 s minimum term (e9c3422) found it safe: it delays no drain and no election. It covered only one unstable node, and only a
`meta.lease_duration` below 1.5 s. It stays, because every transfer starts a wait.

One failure of a leader or holder, or one transfer, still costs 8 s. These options were not built:

| Option | Obstacle |
| --- | --- |
| Recall all shared keys before a planned transfer | All clients would read the top directories from the leader until its successor grants them, which is the overload above |
| Log the holders, and end the wait when all have reached the new leader | A log entry before each client's first grant, and one unresponsive client of 2,540 still costs 8 s |
| Shared leases under 3 s | Three times the renewals; leases of 4 s already collapsed in `peak`, before they were shared |
| Let the mount's other renames proceed | The kernel holds one mutex per file system during a rename between directories |
