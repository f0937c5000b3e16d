package shard

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// partitionReads lets the concurrent stats of a split directory share one read of its
// partitions, so that their cost does not grow with the number of clients.
type partitionReads struct {
	// pending has, for each directory, the read that has not started yet.
	pending singleflight.Group
	// mutexes maps a directory to the *sync.Mutex that its running read holds.
	mutexes sync.Map
}

func (l *leader) getSplitDirectory(
	ctx context.Context, request *namespacepb.GetInodeRequest,
) (*namespacepb.GetInodeResponse, error) {
	request = &namespacepb.GetInodeRequest{Inode: request.Inode}
	for {
		response, err := l.getInode(ctx, request)
		directory := response.GetState().GetAttributes()
		if err != nil || !directory.IsSplit() || directory.LinkCount == 0 {
			return response, err
		}
		partitions, err := l.readPartitions(directory)
		if err != nil {
			return nil, err
		}
		// A concurrent utimensat clears the mtimes of the partitions, which would uncover the directory's previous one.
		repeated, err := l.getInode(ctx, request)
		if err != nil {
			return nil, err
		}
		if current := repeated.State.Attributes; current.MtimeNs != directory.MtimeNs {
			// An mtime from the clock is later than any that was cleared, so it needs no further read.
			if current.MtimeNs != current.CtimeNs {
				continue
			}
			response = repeated
		}
		response.State.Attributes = namespace.CombinePartitions(response.State.Attributes, partitions)
		return response, nil
	}
}

// readPartitions returns the result of a read that starts after this call does.
func (l *leader) readPartitions(directory *namespacepb.Attributes) ([]*namespacepb.Attributes, error) {
	reads, key := &l.partitionReads, strconv.FormatUint(directory.Inode, 10)
	partitions, err, _ := reads.pending.Do(key, func() (any, error) {
		mutex, _ := reads.mutexes.LoadOrStore(key, new(sync.Mutex))
		mutex.(*sync.Mutex).Lock()
		defer mutex.(*sync.Mutex).Unlock()
		// A caller that arrives from now on may have seen a change that this read misses.
		reads.pending.Forget(key)
		return l.service.readAttributes(l.service.peers.ctx, directory.Partitions)
	})
	if err != nil {
		return nil, fserr.New(fserr.Unavailable, "read the partitions of directory %d: %v", directory.Inode, err)
	}
	return partitions.([]*namespacepb.Attributes), nil
}

// readAttributes reads inodes of any shards. The result has nil for a reclaimed one.
func (s *Service) readAttributes(ctx context.Context, inodes []uint64) ([]*namespacepb.Attributes, error) {
	attributes := make([]*namespacepb.Attributes, len(inodes))
	var reads errgroup.Group
	for index, inode := range inodes {
		reads.Go(func() error {
			to, request := s.locateInode(ids.Inode(inode)), &namespacepb.GetInodeRequest{Inode: inode}
			response, err := callLeader(ctx, s.peers, to, namespacepb.GetInode, (*leader).getInode, request)
			if attributes[index] = response.GetState().GetAttributes(); errors.Is(err, syscall.ESTALE) {
				return nil
			}
			return err
		})
	}
	return attributes, reads.Wait()
}

func (l *leader) readChanges(
	ctx context.Context, request *namespacepb.ReadChangesRequest,
) (*namespacepb.ReadChangesResponse, error) {
	return l.Driver.ReadChanges(ctx, request)
}

// withholdSplitStates makes serve fail instead of giving the incomplete state of a split
// directory to a client that cannot complete it. Only servers and fsck send no options.
func withholdSplitStates[Request, Response any, Pointer namespacepb.VoterRead[Request]](
	serve func(context.Context, *Request) (*Response, error),
) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		response, err := serve(ctx, request)
		options := Pointer(request).GetOptions()
		if read, hasState := any(response).(stateResponse); hasState && err == nil && options != nil {
			err = namespace.CheckPartitionSupport(read.GetState().GetAttributes(), options.SupportsPartitions)
		}
		return response, err
	}
}

type stateResponse interface {
	GetState() *namespacepb.InodeState
}
