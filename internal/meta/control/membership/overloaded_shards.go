package membership

// Files never move between shards, so only the placement of new directories evens out their load and size.
// A shard is overloaded above a factor times the mean plus a margin. The margins exempt a lone caller and a
// small cluster, for which a directory on another shard has a cost and no benefit.
const (
	busyShardFactor      = 1.5
	busyShardRateMargin  = 2000
	largeShardFactor     = 1.2
	largeShardSizeMargin = 100_000
)

// ListBusyShards returns the ids of the shards whose request rate is far above the mean.
func (l *LeaderLoad) ListBusyShards() []uint32 {
	var rates []float64
	for group := 1; group < len(l.groups); group++ {
		rates = append(rates, l.getRate(group))
	}
	return listShardsAboveMean(rates, busyShardFactor, busyShardRateMargin)
}

// ListLargeShards returns the ids of the shards whose size is far above the mean. inodeCounts starts with shard 1.
func ListLargeShards(inodeCounts []int64) []uint32 {
	return listShardsAboveMean(inodeCounts, largeShardFactor, largeShardSizeMargin)
}

func listShardsAboveMean[Value int64 | float64](values []Value, factor, margin float64) (shardIDs []uint32) {
	var total float64
	for _, value := range values {
		total += float64(value)
	}
	for index, value := range values {
		if float64(value) > factor*total/float64(len(values))+margin {
			shardIDs = append(shardIDs, uint32(index+1))
		}
	}
	return shardIDs
}
