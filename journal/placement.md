# Placement

**Problem.** Find a block's nodes from its hash with no location table, at 600 to 2,000 nodes, in 2,540 clients that must
each stay under 50 MiB, and keep every saved block findable while the map changes (B3).

**Choice.** 16,384 placement groups that are hash ranges, weighted rendezvous hashing per group, and 10 candidates taken
in rounds of one node per failure domain.

## Measurements

`go test ./internal/placement -v -run FivePercent -bench GetCandidates`, 32 vCPUs shared with other load.

| Nodes | 6 | 60 | 600 | 2,000 |
| --- | --- | --- | --- | --- |
| One candidate list, µs | 0.5 | 2.9 | 6.9 | 14 |

- Rejecting most nodes before the logarithm (`-ln(1-x) >= x`), alone, at 600 nodes, three alternating runs under heavier
  load: 9.5, 8.3 and 8.7 µs with it; 39, 29 and 32 µs without.
- Growing from 600 to 630 nodes changes 4.96% of the owners (ideal: 4.76%), and none between old nodes. On 630 real
  processes, the new nodes ended with 4.87% of 60,000 block copies.

## Decisions

- **No table of candidate lists.** The first plan cached the lists per map: by arithmetic 1.8 MB per process, and 0.1 s of
  CPU to refill after each change. A list costs less than the RPC that follows it, so none is cached. A storage node
  still pays that 0.1 s to list the groups that it owns.
- **History as weight changes per node, not as old maps.** A delta is then just the changed nodes, and an old layout is
  rebuilt only when a read misses.
- **One clean version for the cluster, where the design has one per group.** Per-group state would be 16,384 logged
  values that change throughout a rebalance. The cost is that the slowest node keeps the history alive for all groups,
  which only lengthens the search after a miss.
- **Down is not a placement input.** Writers go on to the next candidate, so a reboot moves nothing.

## Known weakness

At 600 equal nodes a node owns 55 to 111 groups (median 82). The fullest node therefore fills at about 74% of the raw
capacity, after which its writes go to fallback candidates that repair cannot hand back. At 2,000 nodes the mean is 25
groups and the spread is wider. Correcting the weights from the computed ownership would need no format change, since
weights are free values in the map. It is not built: every membership change would then adjust the weights of unrelated
nodes and move blocks between them, and the first correction would move data that an existing cluster has already placed.
