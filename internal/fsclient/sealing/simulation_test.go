package sealing_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealing"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

var seedCount = flag.Uint64("seeds", 150, "the number of simulated runs")

var errKilled = errors.New("the command was killed")

// simulatedClient implements sealing.Cluster and sealedtree.Source on simulated shards.
type simulatedClient struct {
	*namespacetest.Client
	partitions *namespacetest.PartitionClient
	blocks     map[block.Hash][]byte
	// remainingChanges, if not negative, is the number of mutations before the client is killed.
	remainingChanges int
}

func newSimulatedClient(cluster *namespacetest.Cluster, blocks map[block.Hash][]byte) *simulatedClient {
	client := cluster.NewClient()
	return &simulatedClient{client, namespacetest.NewPartitionClient(client), blocks, -1}
}

func (c *simulatedClient) newSealer() sealing.Sealer {
	return sealing.Sealer{Cluster: c, Pool: forkjoin.NewPool(1)}
}

func (c *simulatedClient) GetState(_ context.Context, inode uint64) (*namespacepb.InodeState, error) {
	c.Yield()
	state, err := c.GetInode(inode)
	if !state.GetAttributes().IsSplit() {
		return state.CloneVT(), err
	}
	state = state.CloneVT()
	var partitions []*namespacepb.Attributes
	for _, partition := range state.Attributes.Partitions {
		partitions = append(partitions, c.GetAttributes(partition))
	}
	state.Attributes = namespace.CombinePartitions(state.Attributes, partitions)
	return state, nil
}

func (c *simulatedClient) GetDirectoryAttributes(ctx context.Context, inode uint64) (*namespacepb.Attributes, error) {
	state, err := c.GetState(ctx, inode)
	return state.GetAttributes(), err
}

func (c *simulatedClient) ReadDirectory(
	ctx context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	c.Yield()
	request.Limit = 1
	page, err := c.partitions.ReadDirectory(request)
	for _, entry := range page.GetEntries() {
		if entry.State, err = c.GetState(ctx, entry.Entry.Inode); err != nil {
			break
		}
	}
	return page, err
}

func (c *simulatedClient) ReadExtents(
	_ context.Context, request *namespacepb.ReadExtentsRequest,
) (*namespacepb.ReadExtentsResponse, error) {
	return namespacetest.Read(c.Cluster, request.Inode, namespace.Reader.ReadExtents, request)
}

func (c *simulatedClient) ChangeSeal(
	_ context.Context, _ *namespacepb.Caller, change *namespacepb.ChangeSeal,
) (*namespacepb.InodeState, error) {
	if c.remainingChanges == 0 {
		return nil, errKilled
	}
	c.remainingChanges--
	response, err := c.Send(c.NewRequest(change), nil)
	return response.GetState(), err
}

func (c *simulatedClient) ListOpenWriters(context.Context) (map[uint64]string, error) {
	return nil, nil
}

func (c *simulatedClient) GetEpoch() ids.Epoch { return ids.FirstEpoch }

func (c *simulatedClient) StampBlock(context.Context, block.Hash, int, ids.Epoch) error { return nil }

func (c *simulatedClient) PinEpoch() (ids.Epoch, func()) { return ids.FirstEpoch, func() {} }

func (c *simulatedClient) PutBlock(_ context.Context, hash block.Hash, data []byte, _ ids.Epoch) error {
	c.blocks[hash] = bytes.Clone(data)
	return nil
}

func (c *simulatedClient) GetSealManifest(
	_ context.Context, request *namespacepb.GetSealManifestRequest,
) (*namespacepb.SealManifest, error) {
	response, err := namespacetest.Read(c.Cluster, request.Inode, namespace.Reader.GetSealManifest, request)
	return response.GetManifest(), err
}

func (c *simulatedClient) ReadBlockRange(_ context.Context, part block.Range) ([]byte, error) {
	return c.blocks[part.Hash][part.Offset:][:part.Length], nil
}

// listInodes returns the linked inodes, partitions included.
func (c *simulatedClient) listInodes() (inodes []*namespacepb.Attributes) {
	for _, shard := range c.Shards {
		page, err := shard.NewReader().ScanInodes(new(namespacepb.ScanInodesRequest))
		assert.NoError(c.T, err)
		for _, inode := range page.Inodes {
			if inode.State.Attributes.LinkCount > 0 {
				inodes = append(inodes, inode.State.Attributes)
			}
		}
	}
	return inodes
}

// chooseInode resolves a random path.
func (c *simulatedClient) chooseInode() uint64 {
	inode := namespacetest.Root
	for {
		entry, err := c.partitions.Lookup(inode, string(rune('a'+c.Random.IntN(2))))
		if err != nil {
			return inode
		}
		if inode = entry.Inode; c.Random.IntN(2) == 0 {
			return inode
		}
	}
}

// compareDirectory returns the first difference between a directory of a manifest and that of the shards.
func (c *simulatedClient) compareDirectory(ctx context.Context, node *sealedtree.Node, inode uint64) error {
	var stored []*namespacepb.DirectoryEntry
	err := node.VisitEntries(ctx, func(page []*namespacepb.DirectoryEntry) error {
		stored = append(stored, page...)
		return nil
	})
	if err != nil {
		return err
	}
	live, err := c.partitions.ReadWholeListing(inode)
	if err != nil {
		return err
	} else if len(stored) != len(live) {
		return fmt.Errorf("directory %d has %v, but its manifest %v", inode, live, stored)
	}
	for _, entry := range live {
		child, err := node.Lookup(ctx, entry.Name)
		if err != nil {
			return err
		}
		state, err := c.GetState(ctx, entry.Entry.Inode)
		if err != nil {
			return err
		} else if !state.EqualVT(child.State) {
			return fmt.Errorf("%q has %v, but its manifest %v", entry.Name, state, child.State)
		}
		if entry.Entry.IsDirectory() {
			if err := c.compareDirectory(ctx, child, entry.Entry.Inode); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkSealedTrees returns the number of trees that were compared with their manifests while they were sealed.
func (c *simulatedClient) checkSealedTrees(ctx context.Context) (treeCount int) {
	for _, root := range c.listInodes() {
		if root.GetPublishedSeal() != 0 {
			node := sealedtree.NewRoot(c, root)
			if difference := c.compareDirectory(ctx, node, root.Inode); node.CheckSeal(ctx) == nil {
				assert.NoError(c.T, difference)
				treeCount++
			}
		}
	}
	return treeCount
}

// runRandomCommand seals or unseals any inode. It kills some commands if mayKill is set.
func (c *simulatedClient) runRandomCommand(ctx context.Context, mayKill bool) {
	if c.remainingChanges = -1; mayKill && c.Random.IntN(3) == 0 {
		c.remainingChanges = c.Random.IntN(6)
	}
	var err error
	if c.Random.IntN(3) == 0 {
		err = c.newSealer().Unseal(ctx, "/", c.chooseInode())
	} else {
		_, err = c.newSealer().Seal(ctx, "/", c.chooseInode())
	}
	if _, isErrno := errors.AsType[syscall.Errno](err); !isErrno && !errors.Is(err, errKilled) {
		assert.NoError(c.T, err)
	}
}

func runSimulation(t *testing.T, seed uint64) (treeCount int) {
	ctx, cluster, blocks := t.Context(), namespacetest.NewCluster(t, 3, seed), make(map[block.Hash][]byte)
	workload, mayKill := namespacetest.NewWorkload(cluster.Random), seed%2 == 0
	repeat := func(count int, run func(*simulatedClient)) {
		client := newSimulatedClient(cluster, blocks)
		cluster.Go(func() {
			for range count {
				run(client)
				cluster.Yield()
			}
		})
	}
	changeNames := func(c *simulatedClient) { _, _ = workload.RunOperationWithSplits(c.partitions) }
	repeat(150, changeNames)
	cluster.Run()
	cluster.FaultProbability, cluster.DropsDecisions = 0.05, seed%3 == 0
	for range 3 {
		repeat(80, changeNames)
		repeat(20, func(c *simulatedClient) { c.runRandomCommand(ctx, mayKill) })
	}
	repeat(60, func(c *simulatedClient) {
		_ = c.TryMutate(&namespacepb.Commit{Inode: c.chooseInode(), Size: c.Random.Uint64N(100)})
	})
	repeat(40, func(c *simulatedClient) { treeCount += c.checkSealedTrees(ctx) })
	cluster.Recover()
	repeat(1, func(c *simulatedClient) {
		treeCount += c.checkSealedTrees(ctx)
		// Only a killed command can leave a mark that the unseal of no root removes.
		for _, inode := range slices.Repeat(c.listInodes(), 2) {
			if c.GetAttributes(inode.Inode).Seal != nil && (inode.GetPublishedSeal() != 0 || mayKill) {
				if err := c.newSealer().Unseal(ctx, "/", inode.GetVisibleInode()); !errors.Is(err, syscall.EBUSY) {
					assert.NoError(t, err)
				}
			}
		}
		for _, inode := range c.listInodes() {
			assert.Nil(t, inode.Seal, "inode %d", inode.Inode)
		}
	})
	cluster.Recover()
	cluster.CheckStructure()
	return treeCount
}

// Renames, links, splits, saves and competing commands run on three shards whose calls fail at random.
func TestN7SealedTreeEqualsItsManifest(t *testing.T) {
	treeCount := 0
	for seed := range *seedCount {
		require.True(t, t.Run(fmt.Sprint(seed), func(t *testing.T) { treeCount += runSimulation(t, seed) }))
	}
	t.Logf("compared %d sealed trees", treeCount)
	require.Greater(t, treeCount, int(*seedCount))
}
