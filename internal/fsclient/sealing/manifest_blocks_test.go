package sealing_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealing"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// collectingClient runs a GC cycle before each mutation.
type collectingClient struct {
	*simulatedClient
	// losesPins makes the session expire before the first publication.
	losesPins bool

	epoch, maxLag ids.Epoch
	pins          map[*ids.Epoch]bool
	stampsMu      sync.Mutex
	stamps        map[block.Hash]ids.Epoch
}

func (c *collectingClient) GetEpoch() ids.Epoch { return c.epoch }

func (c *collectingClient) PinEpoch() (ids.Epoch, func()) {
	pin := new(c.epoch)
	c.pins[pin] = true
	return *pin, func() { delete(c.pins, pin) }
}

func (c *collectingClient) PutBlock(ctx context.Context, hash block.Hash, data []byte, epoch ids.Epoch) error {
	c.stamps[hash] = epoch
	return c.simulatedClient.PutBlock(ctx, hash, data, epoch)
}

func (c *collectingClient) StampBlock(_ context.Context, hash block.Hash, _ int, epoch ids.Epoch) error {
	c.stampsMu.Lock()
	defer c.stampsMu.Unlock()
	c.stamps[hash] = epoch
	return nil
}

func (c *collectingClient) ChangeSeal(
	ctx context.Context, caller *namespacepb.Caller, change *namespacepb.ChangeSeal,
) (*namespacepb.InodeState, error) {
	c.epoch++
	horizon, isPublication := c.epoch, change.Action == namespacepb.ChangeSeal_ACTION_PUBLISH
	for pin := range c.pins {
		horizon = min(horizon, *pin)
	}
	c.maxLag = max(c.maxLag, c.epoch-horizon)
	for _, stamp := range c.stamps {
		require.GreaterOrEqual(c.T, stamp, horizon, "a sweep can delete a block of the manifest")
	}
	if isPublication && c.losesPins {
		c.losesPins = false
		clear(c.pins)
		horizon = c.epoch
	}
	if isPublication && ids.Epoch(change.Epoch) < horizon {
		return nil, fserr.New(fserr.Fenced, "the stamp %d is below the fence %d", change.Epoch, horizon)
	}
	if isPublication {
		require.GreaterOrEqual(c.T, uint64(slices.Min(slices.Collect(maps.Values(c.stamps)))), change.Epoch)
	}
	return c.simulatedClient.ChangeSeal(ctx, caller, change)
}

func TestG1LongSealAdvancesItsPin(t *testing.T) {
	for _, losesPins := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const fileCount = 2500
			cluster := namespacetest.NewCluster(t, 1, 1)
			client := &collectingClient{
				simulatedClient: newSimulatedClient(cluster, make(map[block.Hash][]byte)), losesPins: losesPins,
				epoch: ids.FirstEpoch, pins: make(map[*ids.Epoch]bool), stamps: make(map[block.Hash]ids.Epoch),
			}
			root := client.MakeDirectory(namespacetest.Root, "tree", 0)
			for index := range fileCount {
				client.CreateFile(root, fmt.Sprintf("%0255d", index))
			}
			result, err := sealing.Sealer{Cluster: client, Pool: forkjoin.NewPool(1)}.Seal(t.Context(), "/tree", root)
			require.NoError(t, err)
			require.EqualValues(t, fileCount, result.FileCount)
			require.Greater(t, len(client.stamps), 2)
			require.LessOrEqual(t, client.maxLag, ids.Epoch(8))
			require.Empty(t, client.pins)
		})
	}
}
