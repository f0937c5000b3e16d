package lease

import (
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The caller of each method in this file must have confirmed its leadership since it received
// the request, by a ReadIndex or a log entry. A request without a LeaseRequest gets no update.
// Package scope removes the grants that the client's certificate does not allow.

// Lookup is namespace.Reader.Lookup with leases.
func (l *Leader) Lookup(
	reader namespace.Reader, request *namespacepb.LookupRequest,
) (*namespacepb.LookupResponse, error) {
	lateResultCount := l.loggedCommits.lateResultCount.Load()
	response, err := reader.Lookup(request)
	if err == nil {
		err = l.checkOverdueCommits(response.State, lateResultCount)
	}
	if request.Lease != nil && errors.Is(err, syscall.ENOENT) {
		response, err = new(namespacepb.LookupResponse), nil
	}
	if err == nil {
		response.Lease = l.grantValues(request.Lease, func(o *offer) {
			o.addName(request.Lease, ids.Inode(request.Directory), request.Name, request.Lease.FurtherNames)
			o.addPopularSubtree(l.options.PopularRequestCount)
		})
		l.grantUnleasedTarget(request.Lease, response)
		l.recordUnleasedRead(request.Lease, response.Lease, response.State.GetAttributes())
	}
	return response, err
}

// GetInode is namespace.Reader.GetInode with leases.
func (l *Leader) GetInode(
	reader namespace.Reader, request *namespacepb.GetInodeRequest,
) (*namespacepb.GetInodeResponse, error) {
	lateResultCount := l.loggedCommits.lateResultCount.Load()
	state, err := reader.IgnoreLastUnlink(request.IgnoresLastUnlink).GetInode(ids.Inode(request.Inode))
	if err == nil {
		err = l.checkOverdueCommits(state, lateResultCount)
	}
	if err != nil {
		return nil, err
	}
	update := l.grantValues(request.Lease, func(o *offer) {
		if request.Lease.ReadTimeNs == 0 { // Unlike a state key, a reader key delays no rename or unlink.
			o.addInode(request.Lease, state.Attributes)
			o.addPopularSubtree(l.options.PopularRequestCount)
		}
	})
	if inode := ids.Inode(request.Inode); update != nil && request.Lease.ReadTimeNs != 0 {
		// A commit between the first read and the grant has announced nothing to this holder.
		l.grantReaderKey(request.Lease, inode, update)
		if state, err = l.newReader().IgnoreLastUnlink(request.IgnoresLastUnlink).GetInode(inode); err != nil {
			return nil, err
		}
	}
	l.recordUnleasedRead(request.Lease, update, state.Attributes)
	return &namespacepb.GetInodeResponse{State: state, Lease: update}, nil
}

// ReadDirectory is namespace.Reader.ReadDirectory with leases.
func (l *Leader) ReadDirectory(
	reader namespace.Reader, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	lateResultCount := l.loggedCommits.lateResultCount.Load()
	response, err := reader.ReadDirectory(request)
	for _, entry := range response.GetEntries() {
		if entry.State == nil {
			continue
		}
		if err := l.checkOverdueCommits(entry.State, lateResultCount); err != nil {
			return nil, err
		}
	}
	if err == nil {
		response.Lease = l.grantValues(request.Lease, func(o *offer) {
			o.addInode(request.Lease, response.Directory.Attributes)
			o.addListedNames(response)
		})
	}
	return response, err
}

// GrantMutation returns the response of a successful mutation with a lease on the inode
// that it has created, changed or renamed, if that is on this shard.
func (l *Leader) GrantMutation(
	request *namespacepb.LeaseRequest, mutation *namespacepb.MutateRequest, response *namespacepb.MutateResponse,
) *namespacepb.MutateResponse {
	attributes, rename := response.GetState().GetAttributes(), mutation.GetRename()
	response.Lease = l.grantValues(request, func(o *offer) {
		// The client stores these grants when the mutation has ended.
		o.mutationCount++
		o.omitsEmptyContents = false
		// A rename into another directory usually publishes the inode to other clients.
		if attributes.GetLinkCount() > 0 && rename.GetSourceDirectory() == rename.GetDestinationDirectory() {
			o.addTarget(attributes, request.MaxContentsEntries)
		}
		if !request.IncludesDirectoryState {
			return
		}
		if attributes.IsDirectory() {
			o.addState(ids.Inode(attributes.Inode))
		} else if response.Directory != nil {
			o.addState(ids.Inode(response.Directory.Inode))
		}
	})
	if mutation.GetCreate() != nil { // It may have opened an existing file.
		l.recordUnleasedRead(request, response.Lease, attributes)
	}
	response.Lease.CopyGrowthGrant(response.State)
	return response
}
