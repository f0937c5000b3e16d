package blockclient

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// sliceFault replaces the payload of a slice.
type sliceFault func(ctx context.Context, payload []byte) ([]byte, error)

// startCodedCluster returns nodes that each serve their slice of data, with fault for the index 1, and that can all
// assemble the block.
func startCodedCluster(t *testing.T, data []byte, fault sliceFault) (_ *fakeCluster, faultCount *atomic.Int32) {
	cluster := newFakeCluster(t, placement.MinCodingNodeCount, time.Minute)
	tree := make([]byte, block.TreeSize(len(data)))
	hash, faultCount := block.BuildTree(tree, data), new(atomic.Int32)
	for _, node := range cluster.nodes {
		node.update(func() { node.isCoded, node.blocks[hash] = true, data })
	}
	stripe := cluster.GetMap().GetStripe(placement.GetGroup(hash))
	for index, owner := range stripe[:fragment.DataCount] {
		slice := data[min(index*fragment.GetStride(len(data)), len(data)):][:fragment.GetSliceLength(len(data), index)]
		stored := fragment.Encode(fragment.Header{Hash: hash, BlockLength: len(data), Index: index, Tree: tree}, slice)
		storagepb.GetFragment.Handle(cluster.nodes[owner.ID-1].endpoint.Server, func(
			ctx context.Context, request *storagepb.GetFragmentRequest, _ []byte,
		) (_ *storagepb.GetFragmentResponse, payload []byte, err error) {
			if payload = slices.Clone(slice[request.Offset:][:request.Length]); request.WithPrefix {
				payload = append(payload, stored[:fragment.PrefixSize]...)
			}
			if index == 1 && fault != nil {
				faultCount.Add(1)
				payload, err = fault(ctx, payload)
			}
			return new(storagepb.GetFragmentResponse), payload, err
		})
	}
	return cluster, faultCount
}

func TestSlicesGiveEveryAlignedRange(t *testing.T) {
	for _, length := range []int{fragment.MinBlockLength, fragment.MinBlockLength + 1, block.MaxSize - 1} {
		data, part := makeBlock(1, length)
		cluster, _ := startCodedCluster(t, data, nil)
		cluster.client.gets.medianLatencies = [sizeClassCount]time.Duration(
			slices.Repeat([]time.Duration{time.Minute}, sizeClassCount))
		for part.Offset = 0; part.Offset < length; part.Offset += 3 * block.GroupSize {
			for _, maxLength := range []int{block.GroupSize, 5 * block.GroupSize, length} {
				part.Length = min(maxLength, length-part.Offset)
				actual := cluster.client.fetchSlices(t.Context(), part)
				require.True(t, slices.Equal(data[part.Offset:part.End()], actual), "%+v", part)
			}
		}
	}
}

func TestNodeAssemblesARangeWithAFaultySlice(t *testing.T) {
	for name, fault := range map[string]sliceFault{
		"absent": func(ctx context.Context, _ []byte) ([]byte, error) { return nil, failWith(fserr.NotFound)(ctx) },
		"hung":   func(ctx context.Context, _ []byte) ([]byte, error) { return nil, pauseForever(ctx) },
		"short":  func(_ context.Context, payload []byte) ([]byte, error) { return payload[:len(payload)-1], nil },
		"wrong": func(_ context.Context, payload []byte) ([]byte, error) {
			payload[0] ^= 1
			return payload, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			data, whole := makeBlock(2, block.MaxSize)
			cluster, faultCount := startCodedCluster(t, data, fault)
			part := whole
			part.Offset, part.Length = fragment.GetStride(len(data)), block.GroupSize
			// On a busy machine, a hedge can end a get before its slices are requested.
			for deadline := time.Now().Add(time.Minute); faultCount.Load() < 2; {
				require.True(t, time.Now().Before(deadline), "the client requested no slice")
				for _, next := range []block.Range{whole, part} {
					actual, err := cluster.client.Get(t.Context(), next)
					require.NoError(t, err)
					require.True(t, slices.Equal(data[next.Offset:next.End()], actual), "%+v", next)
				}
			}
		})
	}
}
