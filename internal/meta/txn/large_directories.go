package txn

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// SplitDirectory creates the partitions of a directory of this shard in one transaction,
// which blocks no other call. The slots of split must differ. It fails with the kind
// Conflict unless namespace.Reader.CanSplit holds.
func (d *Driver) SplitDirectory(ctx context.Context, split *shardpb.SplitDirectory) error {
	c := &coordinator{Driver: d, request: new(namespacepb.MutateRequest), split: split, backoff: d.newRetryTimer()}
	_, err := c.run(ctx)
	return err
}

// ReadChanges serves the call of that name.
func (d *Driver) ReadChanges(
	ctx context.Context, request *namespacepb.ReadChangesRequest,
) (*namespacepb.ReadChangesResponse, error) {
	if request.IncludesHistory && request.Cursor != nil {
		if err := d.waitForEntryIntents(ctx, request.Directory); err != nil {
			return nil, err
		}
	}
	// A change is logged before its batch is committed. ReadIndex makes those before the cursor readable.
	machine, number := d.options.Machine, ids.Inode(request.Directory)
	cursor := machine.GetChangeCursor(request.Directory, d.options.Runtime.GetRandom())
	if err := d.options.Log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	names, isKnown := machine.ListChangedNames(request.Directory, request.Cursor)
	response := &namespacepb.ReadChangesResponse{Cursor: cursor, NeedsListing: !isKnown}
	if request.IncludesHistory && isKnown {
		if response.History, isKnown = machine.ListHistory(request.Directory, request.Cursor, cursor); !isKnown {
			names, response.NeedsListing = nil, true
		}
	}
	for _, name := range names {
		response.Changes = append(response.Changes, &namespacepb.DirectoryEntry{Name: []byte(name)})
	}
	unresolved := response.Changes
	return retryRead(ctx, d, nil, func(reader namespace.Reader) (*namespacepb.ReadChangesResponse, error) {
		resolvedCount, err := reader.ReadChangedEntries(number, unresolved)
		if unresolved = unresolved[resolvedCount:]; err != nil {
			return nil, err
		}
		directory, err := reader.ReadListedDirectory(number, nil, request.IsPartitionRead)
		response.Parent = directory.GetParent()
		return response, err
	})
}

// waitForEntryIntents returns when the change log has every change of directory that took effect before the call.
func (d *Driver) waitForEntryIntents(ctx context.Context, directory uint64) error {
	if err := d.options.Log.ReadIndex(ctx); err != nil {
		return err
	}
	_, transactions := d.options.Machine.ListEntryIntents(directory)
	if len(transactions) == 0 {
		return nil
	}
	slices.SortFunc(transactions, shardpb.ComparePriority)
	return d.waitForAll(ctx, transactions, new(d.newRetryTimer()))
}
