# Each control leader restarted the timeouts of a dead storage node

- **Found by** a run at full size: across two elections, dead nodes were marked down after 41 s. With an election at least once a minute, none went out.
- **Cause:** the time since the last heartbeat, and that of an impairment, were only in the leader's memory.
- **Fix:** while a node is neither up nor out, the leader logs the downtimes once a second, in an optional field of a command that changes nothing. Replicas keep the
  last entry in memory. A new leader adds it once it has itself seen the node down for 5 s, which gives the node time to find it. A leader that sees most nodes
  down logs none, because the fault may be its own.
- **Rejected:** the time at which a replica applied the map with the node down, which omits the first 15 s. A field of the map, which is a stored record, and whose
  every version goes to all clients.
- **Cost:** one small log entry a second while a node is down and not out.
- **Limits:** terms of under 6 s add nothing. A leader of 0.6.0, or a replica that has restarted since the last entry, starts at 0.
- **Tests:** `TestElectionsDoNotDelayTheRepairOfAStorageNode`, `TestInheritedDowntimeEndsWithTheReturnOfTheNode`, `TestIsolatedLeaderPassesOnNoDowntime`.
