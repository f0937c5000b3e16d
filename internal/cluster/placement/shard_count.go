package placement

const (
	// minShardsPerNode lets the control leader even the load by moving leaderships.
	minShardsPerNode = 4
	filesPerShard    = 4_000_000
	// Above maxPlannedShardCount, larger shards cost less than smaller Raft batches.
	maxPlannedShardCount = 256
)

// PlanShardCount returns the number of shards of a new cluster that starts with
// nodeCount metadata nodes and is to hold fileCount files.
func PlanShardCount(fileCount uint64, nodeCount int) int {
	shardCount := 1
	for shardCount < maxPlannedShardCount && uint64(shardCount)*filesPerShard < fileCount {
		shardCount *= 2
	}
	return max(shardCount, minShardsPerNode*nodeCount)
}
