// Package partition is the client's side of split directories and of incremental
// listings. It presents a directory and its partitions as one directory.
//
// A client assumes that a directory is not split until a call fails with the kind
// fserr.Partitioned. It then fetches the layout, which never changes and so needs no
// lease. The package starts no goroutine and reads no clock, so a simulator can run it.
package partition

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// maxLayoutBytes bounds the cached layouts. A full cache starts over.
	maxLayoutBytes = 32 << 20
	// maxAttempts bounds the repetitions of a call. A rename needs three if both its directories split.
	maxAttempts = 8
)

// Shards makes linearizable calls to the shard of one directory inode or partition.
type Shards interface {
	GetPartitionLayout(context.Context, *namespacepb.GetPartitionLayoutRequest) (*namespacepb.PartitionLayout, error)
	ReadDirectory(context.Context, *namespacepb.ReadDirectoryRequest) (*namespacepb.ReadDirectoryResponse, error)
	ReadChanges(context.Context, *namespacepb.ReadChangesRequest) (*namespacepb.ReadChangesResponse, error)
	ListNameSpans(context.Context, *namespacepb.ListNameSpansRequest) (*namespacepb.ListNameSpansResponse, error)
	// RunAll runs task concurrently for each index below count, and waits for all.
	RunAll(count int, task func(index int))
}

// Router is safe for concurrent use.
type Router struct {
	shards Shards
	// layouts maps the number of a split directory to its *namespacepb.PartitionLayout.
	layouts     sync.Map
	layoutBytes atomic.Int64
}

// NewRouter returns a router that knows no layout.
func NewRouter(shards Shards) *Router {
	return &Router{shards: shards}
}

// findLayout returns nil unless directory is known to be split.
func (r *Router) findLayout(directory uint64) *namespacepb.PartitionLayout {
	cached, _ := r.layouts.Load(directory)
	layout, _ := cached.(*namespacepb.PartitionLayout)
	return layout
}

// IsKnownSplit reports whether the router has the layout of directory.
func (r *Router) IsKnownSplit(directory uint64) bool {
	return r.findLayout(directory) != nil
}

func (r *Router) fetchLayout(ctx context.Context, directory uint64) error {
	if r.findLayout(directory) != nil {
		return nil
	}
	layout, err := r.shards.GetPartitionLayout(ctx, &namespacepb.GetPartitionLayoutRequest{Directory: directory})
	if errors.Is(err, syscall.ESTALE) {
		return nil // The repeated call gives its own error for a reclaimed directory.
	}
	if err != nil || len(layout.Partitions) == 0 {
		return err
	}
	if r.layoutBytes.Add(int64(layout.SizeVT())) > maxLayoutBytes {
		r.layoutBytes.Store(0)
		r.layouts.Clear()
	}
	r.layouts.Store(directory, layout)
	return nil
}

// retryWithLayouts repeats call while it fails because one of directories is split.
func (r *Router) retryWithLayouts(ctx context.Context, call func() error, directories ...uint64) (err error) {
	for range maxAttempts {
		if err = call(); !fserr.Is(err, fserr.Partitioned) {
			break
		}
		for _, directory := range directories {
			if err := r.fetchLayout(ctx, directory); err != nil {
				return err
			}
		}
	}
	return err
}

// LocateName returns the inode that stores a name of directory, as far as the router knows.
func (r *Router) LocateName(directory uint64, name []byte) uint64 {
	if layout := r.findLayout(directory); layout != nil {
		return layout.LocateName(name)
	}
	return directory
}

// RouteLookup calls lookup with the inode that stores a name of directory.
func (r *Router) RouteLookup(
	ctx context.Context, directory uint64, name []byte, lookup func(owner uint64) error,
) error {
	return r.retryWithLayouts(ctx, func() error { return lookup(r.LocateName(directory, name)) }, directory)
}

// RouteMutation calls send with request, or with a copy that names partitions. Partitioned is
// a stored result, so send must use a new MutationID in each call.
func (r *Router) RouteMutation(
	ctx context.Context, request *namespacepb.MutateRequest, send func(*namespacepb.MutateRequest) error,
) error {
	var directories []uint64
	for _, field := range listEntryFields(request) {
		directories = append(directories, *field.directory)
	}
	return r.retryWithLayouts(ctx, func() error { return send(r.addressPartitions(request)) }, directories...)
}

// entryField is a name in a request, with the field that holds its directory.
type entryField struct {
	directory *uint64
	name      []byte
}

func listEntryFields(request *namespacepb.MutateRequest) []entryField {
	switch operation := request.Operation.(type) {
	case *namespacepb.MutateRequest_Create:
		return []entryField{{&operation.Create.Directory, operation.Create.Name}}
	case *namespacepb.MutateRequest_Link:
		return []entryField{{&operation.Link.Directory, operation.Link.Name}}
	case *namespacepb.MutateRequest_Remove:
		return []entryField{{&operation.Remove.Directory, operation.Remove.Name}}
	case *namespacepb.MutateRequest_Rename:
		rename := operation.Rename
		return []entryField{
			{&rename.SourceDirectory, rename.SourceName}, {&rename.DestinationDirectory, rename.DestinationName},
		}
	default:
		return nil
	}
}

func (r *Router) addressPartitions(request *namespacepb.MutateRequest) *namespacepb.MutateRequest {
	routed := request
	for index, field := range listEntryFields(request) {
		if owner := r.LocateName(*field.directory, field.name); owner != *field.directory {
			routed = routed.CloneVT()
			*listEntryFields(routed)[index].directory = owner
		}
	}
	if source := request.GetRename().GetSourceDirectory(); source != routed.GetRename().GetSourceDirectory() {
		routed.GetRename().SourcePartitionOf = source
	}
	if directory := request.GetRoutingInode(); directory != routed.GetRoutingInode() {
		routed.PartitionOf = uint64(directory)
	}
	return routed
}

// readEach calls read concurrently for all inodes, and returns the results in their order.
func readEach[Result any](r *Router, inodes []uint64, read func(inode uint64) (Result, error)) ([]Result, error) {
	results, errs := make([]Result, len(inodes)), make([]error, len(inodes))
	r.shards.RunAll(len(inodes), func(index int) { results[index], errs[index] = read(inodes[index]) })
	return results, cmp.Or(errs...)
}

// readPartitions is readEach for layout.ListInodes of directory, which need not be split.
func readPartitions[Result any](
	ctx context.Context, r *Router, directory uint64,
	read func(inode uint64, layout *namespacepb.PartitionLayout) (Result, error),
) (layout *namespacepb.PartitionLayout, results []Result, err error) {
	err = r.retryWithLayouts(ctx, func() (err error) {
		layout = cmp.Or(r.findLayout(directory), &namespacepb.PartitionLayout{Directory: directory})
		results, err = readEach(r, layout.ListInodes(),
			func(inode uint64) (Result, error) { return read(inode, layout) })
		return err
	}, directory)
	return layout, results, err
}
