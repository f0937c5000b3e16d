# The cluster version

Release 0.3.0 applies an unknown operation as `ESTALE` and drops unknown fields of the map, so an old replica beside a new one would diverge silently.

| Option | Outcome |
| --- | --- |
| Stop all servers for the upgrade | Rejected: the upgrade has to work under load |
| Each shard reads the version from the map | Rejected: replicas learn the map at different log indexes, and a replay sees a later map |
| **Each shard logs the version, and the map follows last** | Chosen. All replicas switch at one index, and a client that sees the version in the map can rely on every shard |

Storage nodes that are out do not delay the upgrade, since a large cluster always has some. They are refused if they return with the old release.

`vulcan-faulttest run upgrade --old-vulcan PATH` replaced 3 metadata and 6 storage nodes under the load of four mounts of 0.3.0: 100,651 operations,
none failed, no violation, and a longest call of 1.3 s.

Two provisions for older releases stay because stored data needs them: `Rename.touches_source` for logs of 0.1.0, and
`PeerProgress.covers_creation_ids` for the peer records of 0.2.0.
