# Placement

**Problem.** Find a block's nodes from its hash with no location table, at 600 to 2,000 nodes, in 2,540 clients that must
each stay under 50 MiB, and keep every saved block findable while the map changes (B3).

**Choice.** 16,384 placement groups that are hash ranges, weighted rendezvous hashing per group, and 10 candidates taken
in rounds of one node per failure domain.

## Measurements

`go test ./internal/cluster/placement -v -run FivePercent -bench GetCandidates`, 32 vCPUs shared with other load.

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
  lists the groups that it owns in 7 to 11 ms, by giving up on a group at the third higher score; without that it took 55 to 170 ms.
- **History as weight changes per node, not as old maps.** A delta is then just the changed nodes, and an old layout is
  rebuilt only when a read misses.
- **One clean version for the cluster, where the design has one per group.** Per-group state would be 16,384 logged
  values that change throughout a rebalance. The cost is that the slowest node keeps the history alive for all groups,
  which only lengthens the search after a miss.
- **Down is not a placement input.** Writers go on to the next candidate, so a reboot moves nothing.

## Balancing

At 600 equal nodes a node owns 55 to 111 groups (median 82), so the fullest fills at 74% use. The control leader now lowers the weight of
each node by the factor by which it exceeds 1.02 times its share, for up to 40 rounds, and logs the result as one map version. Weights were
free values already, so the placement function, B3 and older clients are unaffected. The rounds start from the capacities, which makes the result
independent of history. They took 2 to 5 s at 600 nodes and 5 to 16 s at 2,000, on a loaded machine.

It starts only when a node is 60% full. Below that it would move blocks for no gain, and growth stays at the minimum.

Computed from the placement function, with random puts to nodes of 61,440 blocks until the first one fails:

| | 600 nodes | Balanced | 2,000 nodes | Balanced |
| --- | --: | --: | --: | --: |
| Most groups on a node | 111 | 84 | 43 | 28 |
| Use at the first full node | 74% | 96% | 57% | 88% |
| Use at the first failed put | 91% | 97% | 81% | 94% |
| Copies moved by the first balancing | | 4.5% | | 7.7% |
| Copies moved by 5% more nodes | 5.0% | 5.9% | | 7.1% |
| Copies moved by one more node | | 0.47% | | 0.22% |

One added node thus moves nearly three times its share of 0.17%. A table of exceptions per group would move less, but older clients could not read it.

On real processes: 200 nodes with 55 MiB for puts each, filled with files of 60 kB. Unbalanced, the fullest holds 1.23 times the mean. Two nodes
were killed at 90%. One run each; every saved file was read back in each.

| | 0.2.0 | [Repair past full owners](repair.md#full-owners) alone | With balancing |
| --- | --- | --- | --- |
| Nodes that refuse a file at 74%; 85%; 90% | 0; 6; 19 | 0; 6; 19 | 0; 0; 0 |
| `status` at 85%; 90% | 684; 3,893 missing copies | Healthy | Healthy |
| Files with a missing copy, 60 s after the kill | 168, and the same at the end | 0 | 0 |
| Failed saves of the 3,201 from 91% to 96% | 7 | | 0 |

Turning balancing on in the second run, with 23 full nodes at 91%, left none full 20 s later. Not measured: the cost of comparing the groups of
a full owner every 10 s when each has 60,000 blocks.
