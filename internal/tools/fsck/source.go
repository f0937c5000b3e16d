package fsck

import (
	"context"
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// namespaceSource lists the contents of the shards. A scan that returns nil was
// complete.
type namespaceSource interface {
	listShards() []ids.GroupID
	scanInodes(ctx context.Context, shard ids.GroupID, visit func(*namespacepb.ScannedInode) error) error
	scanEntries(ctx context.Context, shard ids.GroupID, visit func(*namespacepb.ScannedEntry)) error
	getInode(ctx context.Context, inode ids.Inode) (*namespacepb.InodeState, error)
}

// clusterSource reads from the shards' leaders.
type clusterSource struct {
	client *controlclient.Client
}

func (s *clusterSource) listShards() []ids.GroupID { return s.client.GetMap().GetShards() }

func (s *clusterSource) scanInodes(
	ctx context.Context, shard ids.GroupID, visit func(*namespacepb.ScannedInode) error,
) error {
	for cursor := []byte(nil); ; {
		request := &namespacepb.ScanInodesRequest{Group: uint32(shard), Cursor: cursor}
		page, err := leaderclient.Call(ctx, s.client.GetRouter(), shard, namespacepb.ScanInodes, request)
		if err != nil {
			return fmt.Errorf("scan the inodes of shard %d: %w", shard, err)
		}
		for _, inode := range page.Inodes {
			if err := visit(inode); err != nil {
				return err
			}
		}
		if cursor = page.Cursor; len(cursor) == 0 {
			return nil
		}
	}
}

func (s *clusterSource) scanEntries(
	ctx context.Context, shard ids.GroupID, visit func(*namespacepb.ScannedEntry),
) error {
	for cursor := []byte(nil); ; {
		request := &namespacepb.ScanEntriesRequest{Group: uint32(shard), Cursor: cursor}
		page, err := leaderclient.Call(ctx, s.client.GetRouter(), shard, namespacepb.ScanEntries, request)
		if err != nil {
			return fmt.Errorf("scan the entries of shard %d: %w", shard, err)
		}
		for _, entry := range page.Entries {
			visit(entry)
		}
		if cursor = page.Cursor; len(cursor) == 0 {
			return nil
		}
	}
}

func (s *clusterSource) getInode(ctx context.Context, inode ids.Inode) (*namespacepb.InodeState, error) {
	request := &namespacepb.GetInodeRequest{Inode: uint64(inode)}
	response, err := leaderclient.Call(ctx, s.client.GetRouter(), s.client.GetMap().GetShard(inode.Slot()),
		namespacepb.GetInode, request)
	return response.GetState(), err
}

func (s *clusterSource) readExtents(
	ctx context.Context, inode ids.Inode, version, baseVersion, offset uint64,
) (*namespacepb.ReadExtentsResponse, error) {
	request := &namespacepb.ReadExtentsRequest{
		Inode: uint64(inode), Version: version, BaseVersion: baseVersion, Offset: offset,
	}
	return leaderclient.Call(ctx, s.client.GetRouter(), s.client.GetMap().GetShard(inode.Slot()),
		namespacepb.ReadExtents, request)
}

// readManifest gives ESTALE if the seal of root has ended.
func (s *clusterSource) readManifest(
	ctx context.Context, root *namespacepb.Attributes,
) (*namespacepb.SealManifest, error) {
	request := &namespacepb.GetSealManifestRequest{Inode: root.Inode, SealId: root.GetPublishedSeal()}
	response, err := leaderclient.Call(ctx, s.client.GetRouter(),
		s.client.GetMap().GetShard(ids.Inode(root.Inode).Slot()), namespacepb.GetSealManifest, request)
	return response.GetManifest(), err
}

// scanVersions visits the overwritten versions of inode. A reclaimed inode has none.
func (s *clusterSource) scanVersions(
	ctx context.Context, inode ids.Inode, visit func(*namespacepb.RetainedVersion) error,
) error {
	request := &namespacepb.ListVersionsRequest{Inode: uint64(inode)}
	for {
		page, err := leaderclient.Call(ctx, s.client.GetRouter(), s.client.GetMap().GetShard(inode.Slot()),
			namespacepb.ListVersions, request)
		if isReclaimed(err) {
			return nil
		} else if err != nil {
			return fmt.Errorf("list the versions of inode %d: %w", inode, err)
		}
		for _, retained := range page.Versions {
			if err := visit(retained); err != nil {
				return err
			}
			request.AfterVersion = retained.Number
		}
		if page.End {
			return nil
		}
	}
}
