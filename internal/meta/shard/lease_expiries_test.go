package shard

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/shardleader"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestN5LoggedExpiriesEndAtAnUnknownTermOrRecord(t *testing.T) {
	const term, hash = 5, 42
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	batch := database.NewIndexedBatch()
	defer batch.Close()
	r := &replica{Replica: shardleader.NewReplica(1, systemRuntime{}.ReadMonotonicClock)}
	require.NoError(t, r.Load(batch))
	applyCommand := func(command *shardpb.Command) {
		encoded, err := r.EncodeCommand(command, 1)
		require.NoError(t, err)
		_, err = r.Apply(batch, 1, encoded)
		require.NoError(t, err)
	}
	getExpiry := func(term uint64) time.Time {
		return (&leader{replica: r, term: term}).getLeaseRecord().Expiries[hash]
	}
	bitmap := shardpb.MakeSlotBitmap(func(ids.Slot) bool { return true })
	applyCommand(shardpb.MakeInitialize(bitmap, version.NewestFormat))

	for name, invalidate := range map[string]func(){
		"snapshot": func() { require.NoError(t, r.Load(batch)) },
		"entry without expiries": func() {
			applyCommand(&shardpb.Command{
				Action: &shardpb.Command_SetLeases{SetLeases: &shardpb.SetLeases{SharedKeyHashes: []uint64{hash}}},
			})
		},
	} {
		start := time.Now()
		applyCommand(&shardpb.Command{Action: &shardpb.Command_SetLeases{SetLeases: &shardpb.SetLeases{
			SharedKeyHashes: []uint64{hash}, Term: term, RemainingNs: map[uint64]int64{hash: int64(time.Hour)},
		}}})
		require.WithinRange(t, getExpiry(term+1), start.Add(time.Hour), time.Now().Add(time.Hour))
		require.Zero(t, getExpiry(term+2))
		invalidate()
		require.Zero(t, getExpiry(term+1), name)
	}
}
