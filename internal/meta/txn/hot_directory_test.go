package txn_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// waitCounter is the Log and the Runtime of a driver that only reads.
type waitCounter struct {
	txn.Log
	txn.Runtime
	sleepCount, readIndexCount int
}

func (w *waitCounter) ReadIndex(context.Context) error            { w.readIndexCount++; return nil }
func (w *waitCounter) Sleep(context.Context, time.Duration) error { w.sleepCount++; return nil }

func TestReadDoesNotSleepForResolvedIntents(t *testing.T) {
	f := newFixture(t)
	waits, attemptCount := &waitCounter{Runtime: f.Cluster}, 0
	driver := txn.NewDriver(txn.Options{Machine: f.Shards[0].Machine, Database: f.Database, Log: waits, Runtime: waits})
	_, err := txn.Read(t.Context(), driver, func(namespace.Reader) (*struct{}, error) {
		if attemptCount++; attemptCount == 1 {
			return nil, &namespace.PendingInodeError{Transactions: []*shardpb.Transaction{{Nonce: 1}, {Nonce: 2}}}
		}
		return new(struct{}), nil
	})
	require.NoError(t, err)
	require.Zero(t, waits.sleepCount)
	require.Equal(t, 2, waits.readIndexCount, "the second ReadIndex waits for the batch with the resolutions")
}

func TestBurstOfRenamesLeavesFewIntentsOnItsDirectory(t *testing.T) {
	const renameCount, maxIntentCount = 100, 64
	f := newFixture(t)
	for burst := range 2 {
		returnedCount, intentCount := 0, 0
		for index := range renameCount {
			name := fmt.Sprint(burst, "-", index)
			f.MakeDirectory(f.source, name, 0)
			rename := namespacetest.NewRename(f.source, name, f.destination, name)
			rename.SourceHint, _ = f.Lookup(f.source, name)
			f.Go(func() { f.NewClient().Mutate(rename); returnedCount++ })
		}
		f.BeforePropose = func(shard *namespacetest.Shard, command *shardpb.Command) error {
			if !isDecide(command) {
				return nil
			}
			for returnedCount < renameCount {
				f.Yield()
			}
			directory, err := shard.NewReader().ReadInode(ids.Inode(f.destination))
			intentCount = max(intentCount, len(directory.GetLinkIntents()))
			return err
		}
		f.Recover()
		require.Equal(t, maxIntentCount, intentCount)
		require.EqualValues(t, 2+(burst+1)*renameCount, f.GetAttributes(f.destination).LinkCount)
	}
	f.CheckStructure()
}
