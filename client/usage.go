package client

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Usage is the size of a tree. A file with several hard links counts once.
type Usage struct {
	// FileCount includes symbolic links and special files.
	FileCount      int64 `json:"file_count"`
	DirectoryCount int64 `json:"directory_count"`
	// LogicalBytes is the sum of the sizes of the regular files.
	LogicalBytes int64 `json:"logical_bytes"`
	// AllocatedBytes is LogicalBytes without holes. Quotas limit it.
	AllocatedBytes int64 `json:"allocated_bytes"`
	// DeduplicatedBytes is the size of the distinct blocks, each counted once
	// and without replication. A file that the user cannot read counts with its allocated bytes.
	DeduplicatedBytes int64 `json:"deduplicated_bytes"`
}

// DiskUsage measures the current versions under path, in parallel. It takes
// about 20 bytes of memory per distinct block.
func (c *Client) DiskUsage(ctx context.Context, path string) (Usage, error) {
	state, err := c.tree.ResolvePath(ctx, path, treeclient.NoFollowLink)
	if err != nil {
		return Usage{}, treeclient.WrapPathError("du", path, err)
	}
	counter := &usageCounter{Walk: c.tree.NewWalk(), api: c}
	counter.mu.linkedInodes = make(map[uint64]struct{})
	counter.mu.hashPrefixes = make(map[[8]byte]struct{})
	err = counter.countTree(ctx, treeclient.Node{Path: treeclient.NewPath(path), State: state})
	return counter.mu.usage, err
}

type usageCounter struct {
	*treeclient.Walk
	api *Client

	mu struct {
		sync.Mutex
		usage Usage
		// linkedInodes holds the counted files that have other names.
		linkedInodes map[uint64]struct{}
		hashPrefixes map[[8]byte]struct{}
	}
}

func (u *usageCounter) countTree(ctx context.Context, node treeclient.Node) error {
	var err error
	if isNew := u.countInode(node.State); isNew && treeclient.IsRegularFile(node.State) {
		err = u.Client.RetryWhileReclaimed(ctx, node, func(current treeclient.Node) error {
			if u.Client.CheckAccess(current.State, namespacepb.AccessRead) != nil {
				u.countUnreadableFile(current.State)
				return nil
			}
			return u.api.forEachExtentPage(ctx, current.State, u.countBlocks)
		})
	} else {
		err = u.VisitChildren(ctx, node, u.countTree)
	}
	if errors.Is(err, syscall.ENOENT) {
		return nil // Removed during the walk.
	}
	return node.Path.WrapError("du", err)
}

// countInode reports whether the inode had not been counted yet.
func (u *usageCounter) countInode(state metaclient.State) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	usage, attributes := &u.mu.usage, state.Attributes
	if state.IsDirectory() {
		usage.DirectoryCount++
		return true
	}
	if attributes.LinkCount > 1 && !treeclient.AddToSet(u.mu.linkedInodes, attributes.Inode) {
		return false
	}
	if usage.FileCount++; treeclient.IsRegularFile(state) {
		usage.LogicalBytes += int64(attributes.Size)
		usage.AllocatedBytes += int64(attributes.AllocatedBytes)
	}
	return true
}

// countUnreadableFile ignores the file's blocks, which would confirm a guess of its contents.
func (u *usageCounter) countUnreadableFile(state metaclient.State) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.mu.usage.DeduplicatedBytes += int64(state.Attributes.AllocatedBytes)
}

func (u *usageCounter) countBlocks(extents []*namespacepb.Extent) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, extent := range extents {
		if treeclient.AddToSet(u.mu.hashPrefixes, [8]byte(extent.Hash)) {
			u.mu.usage.DeduplicatedBytes += int64(extent.BlockLength)
		}
	}
	return nil
}

// forEachExtentPage visits the block list of the version in state, in order.
func (c *Client) forEachExtentPage(
	ctx context.Context, state metaclient.State, visit func([]*namespacepb.Extent) error,
) error {
	version := state.Version
	extents, offset := version.GetExtents(), version.GetEndOffset()
	for {
		if err := visit(extents); err != nil || offset >= version.GetSize() {
			return err
		}
		page, err := c.tree.Meta.ReadExtents(ctx, &namespacepb.ReadExtentsRequest{
			Inode: state.Attributes.Inode, Version: version.Number, Offset: offset,
		})
		if err != nil {
			return err
		}
		if extents = page.Extents; len(extents) > 0 && extents[0].Offset < offset {
			extents = extents[1:] // The previous page had it.
		}
		offset = page.EndOffset
	}
}
