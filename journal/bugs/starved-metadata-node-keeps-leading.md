# A starved metadata node keeps leading

**Found by** the [wave at full size](../wave-at-full-size.md). **Symptom:** a node that ran for 30% of the time kept its leaderships, and `status` did not name it.

**Cause:** delay was judged by the fastest probes, and a node's slow probes of itself excused the rest as load.

**Fix:** nodes are compared by their mean latency. [slow-leaders.md](../slow-leaders.md) has the design.

**Tests:** `TestStarvedNodeIsImpairedWhateverItsLoad`, and the others in `internal/meta/control/slow_nodes_test.go`.
