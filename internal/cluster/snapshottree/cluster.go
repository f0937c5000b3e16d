package snapshottree

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// ClusterReader reads blocks from storage nodes.
type ClusterReader struct{ Blocks *blockclient.Client }

// ReadBlock implements Reader.
func (r ClusterReader) ReadBlock(ctx context.Context, reference *snapshotpb.BlockReference) ([]byte, error) {
	hash, err := block.HashFromBytes(reference.Hash)
	if err != nil {
		return nil, err
	}
	return r.Blocks.Get(ctx, block.Range{Hash: hash, BlockLength: int(reference.Length)}.GetWhole())
}

// ListShardSeries returns the series of one shard, including empty ones.
func ListShardSeries(
	ctx context.Context, control *controlclient.Client, shard ids.GroupID,
) (all []*snapshotpb.Series, _ error) {
	for afterDirectory := uint64(0); ; afterDirectory = all[len(all)-1].Directory {
		request := &snapshotpb.ListSeriesRequest{ShardId: uint32(shard), AfterDirectory: afterDirectory}
		page, err := leaderclient.Call(ctx, control.GetRouter(), shard, snapshotpb.ListSeries, request)
		if err != nil || len(page.Series) == 0 {
			return all, err
		}
		all = append(all, page.Series...)
	}
}

// ListAllSeries returns the series that are not empty, sorted by path. control must have a map.
func ListAllSeries(ctx context.Context, control *controlclient.Client) (all []*snapshotpb.Series, _ error) {
	if control.GetMap().Record().GetClusterVersion() < version.Format6 {
		return nil, nil
	}
	listed, err := controlclient.CollectFromShards(ctx, control,
		func(ctx context.Context, shard ids.GroupID) ([]*snapshotpb.Series, error) {
			return ListShardSeries(ctx, control, shard)
		})
	all = slices.DeleteFunc(slices.Concat(listed...), (*snapshotpb.Series).IsEmpty)
	slices.SortFunc(all, func(a, b *snapshotpb.Series) int {
		return cmp.Or(bytes.Compare(a.Path, b.Path), cmp.Compare(a.Directory, b.Directory))
	})
	return all, err
}
