// Package copycleanup removes the incomplete copies that killed commands leave under temporary names.
package copycleanup

import (
	"context"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const parallelism = 16

// Cleaner makes ordinary mutations in a session of its own.
type Cleaner struct {
	shards     shardCalls
	partitions *partition.Router
	pool       *forkjoin.Pool
	// idleChannels has the last id of each mutation channel that is not in use.
	idleChannels chan *namespacepb.MutationID
}

// NewCleaner returns a cleaner for a new session, which the caller renews and ends.
func NewCleaner(client *controlclient.Client, session uint64) *Cleaner {
	c := &Cleaner{shards: shardCalls{client}, pool: forkjoin.NewPool(parallelism)}
	c.partitions, c.idleChannels = partition.NewRouter(c.shards), make(chan *namespacepb.MutationID, parallelism)
	for channel := range uint32(parallelism) {
		c.idleChannels <- &namespacepb.MutationID{Session: session, Channel: channel}
	}
	return c
}

// RemoveCopy removes the file or tree at name. It first renames it, so that neither a command that has outlived its
// session nor a user can publish a partly removed tree. Names that the copy did not create stay, with their ancestors.
// That rename also proves that name is an unpublished copy, which needs Format8.
func (c *Cleaner) RemoveCopy(ctx context.Context, name *shardpb.TemporaryName) error {
	ownName := []byte(namespacepb.NewTemporaryName())
	entry, err := c.renameEntry(ctx, name.Directory, name.Name, ownName)
	if errors.Is(err, syscall.EPERM) {
		return c.KeepCopy(ctx, name)
	}
	if err == nil {
		err = c.removeTree(ctx, name.Directory, ownName, entry)
	}
	if errors.Is(err, syscall.ENOTEMPTY) {
		_, err = c.renameEntry(ctx, name.Directory, ownName, namespacepb.MakeKeptName(name.Name))
	}
	return ignoreConcurrentChange(err)
}

// KeepCopy gives the file or tree at name a permanent name, which snapshots and copies include.
func (c *Cleaner) KeepCopy(ctx context.Context, name *shardpb.TemporaryName) error {
	_, err := c.renameEntry(ctx, name.Directory, name.Name, namespacepb.MakeKeptName(name.Name))
	return ignoreConcurrentChange(err)
}

func (c *Cleaner) renameEntry(ctx context.Context, directory uint64, from, to []byte) (*namespacepb.Entry, error) {
	response, err := c.mutate(ctx, &namespacepb.MutateRequest{Operation: &namespacepb.MutateRequest_Rename{
		Rename: &namespacepb.Rename{
			SourceDirectory: directory, SourceName: from, DestinationDirectory: directory, DestinationName: to,
			NoReplace: true, TakesOverCopy: namespacepb.IsTemporaryName(to),
		},
	}})
	return response.GetEntry(), err
}

func (c *Cleaner) removeTree(ctx context.Context, directory uint64, name []byte, entry *namespacepb.Entry) error {
	if entry.IsDirectory() {
		if err := c.removeChildren(ctx, entry.Inode); err != nil {
			return err
		}
	}
	_, err := c.mutate(ctx, &namespacepb.MutateRequest{Operation: &namespacepb.MutateRequest_Remove{
		Remove: &namespacepb.Remove{
			Directory: directory, Name: name, IsDirectory: entry.IsDirectory(), ExpectedInode: entry.Inode,
		},
	}})
	return err
}

func (c *Cleaner) removeChildren(ctx context.Context, directory uint64) error {
	history, err := c.partitions.ListNameSpans(ctx, &namespacepb.ListNameSpansRequest{Directory: directory})
	if err != nil {
		return err
	}
	return c.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for _, span := range history.Spans {
			if span.IsCopy {
				group.Go(func() error {
					return ignoreConcurrentChange(c.removeTree(ctx, directory, span.Name, span.Entry))
				})
			}
		}
		return nil
	})
}

func ignoreConcurrentChange(err error) error {
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOTEMPTY) {
		return nil
	}
	return err
}

func (c *Cleaner) mutate(
	ctx context.Context, request *namespacepb.MutateRequest,
) (response *namespacepb.MutateResponse, err error) {
	id := <-c.idleChannels
	defer func() { c.idleChannels <- id }()
	err = c.partitions.RouteMutation(ctx, request, func(routed *namespacepb.MutateRequest) (err error) {
		id.Sequence++
		routed.Id = id.CloneVT()
		response, err = callShard(ctx, c.shards, uint64(routed.GetRoutingInode()), namespacepb.Mutate, routed)
		return err
	})
	return response, err
}
