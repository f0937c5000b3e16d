package snapshottree

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

type memoryBlocks map[block.Hash][]byte

func (m memoryBlocks) ReadBlock(_ context.Context, reference *snapshotpb.BlockReference) ([]byte, error) {
	return m[block.Hash(reference.Hash)], nil
}

func buildDirectory(t *testing.T, names []string) (*snapshotpb.Entry, memoryBlocks) {
	blocks := make(memoryBlocks)
	builder := Entries.NewBuilder(func(hash block.Hash, data []byte) error {
		blocks[hash] = data
		return nil
	})
	for _, name := range names {
		require.NoError(t, builder.AddItems(&snapshotpb.Entry{Name: []byte(name), Mode: syscall.S_IFREG}))
	}
	directory := &snapshotpb.Entry{Mode: syscall.S_IFDIR}
	require.NoError(t, builder.FinishList(directory))
	return directory, blocks
}

func TestDirectoriesOfEveryHeight(t *testing.T) {
	for _, count := range []int{0, 1, 2, 700, 5000, 1_500_000} {
		random := rand.New(rand.NewPCG(1, uint64(count)))
		var oldNames, newNames, changedNames, reportedNames, listedNames []string
		for index := range count {
			switch name := fmt.Sprintf("%08d", index); random.IntN(count/2 + 2) {
			case 0:
				oldNames, changedNames = append(oldNames, name), append(changedNames, name)
			case 1:
				newNames, changedNames = append(newNames, name), append(changedNames, name)
			default:
				oldNames, newNames = append(oldNames, name), append(newNames, name)
			}
		}
		older, blocks := buildDirectory(t, oldNames)
		newer, unvisited := buildDirectory(t, newNames)
		maps.DeleteFunc(unvisited, func(hash block.Hash, _ []byte) bool { return blocks[hash] != nil })
		require.LessOrEqual(t, len(unvisited), 4*len(changedNames))
		maps.Copy(blocks, unvisited)
		ctx, readNode := t.Context(), NewNodeReader(blocks)

		for entry, err := range Entries.ReadItems(ctx, readNode, newer, nil) {
			require.NoError(t, err)
			listedNames = append(listedNames, string(entry.Name))
		}
		require.True(t, slices.Equal(newNames, listedNames))
		for _, name := range changedNames {
			entry, err := Entries.FindItem(ctx, readNode, newer, []byte(name))
			require.NoError(t, err)
			require.Equal(t, slices.Contains(newNames, name), entry != nil)
		}
		err := CompareDirectories(ctx, readNode, readNode, older, newer, func(a, b *snapshotpb.Entry) error {
			reportedNames = append(reportedNames, string(a.GetName())+string(b.GetName()))
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, changedNames, reportedNames)
		var mu sync.Mutex
		visit := func(_ context.Context, reference *snapshotpb.BlockReference) error {
			mu.Lock()
			defer mu.Unlock()
			delete(unvisited, block.Hash(reference.Hash))
			return nil
		}
		require.NoError(t, VisitNewBlocks(ctx, readNode, older, newer, visit))
		require.Empty(t, unvisited)
	}
}
