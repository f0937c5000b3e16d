// Package filedata turns file versions into bytes, and bytes into versions.
//
// A Reader reads one version. A Writer is a working copy: a base version under
// an overlay of changed ranges. It uploads blocks as they fill, and Save
// commits the overlay alone, so a commit costs only what changed.
//
// Invariants:
//   - The bytes that a Reader has been able to see never change (F1, F5).
//   - A commit names only blocks that three nodes acknowledged, each with the
//     stamp of that put (B1, G1).
//   - From before a lookup or put is sent until its handle closes, the version
//     or block is covered by an epoch pin or by a hold on its shard.
//   - Write buffers never exceed Options.WriteBufferBytes, whatever the number
//     of writers and the order of their writes.
//   - After a failed upload or commit, a Writer never commits again (F3).
//   - No quota refuses the commit of bytes that a Writer has accepted.
package filedata

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	defaultWriteBufferBytes = 256 << 20
	// maxUploadCount bounds the puts in flight.
	maxUploadCount = 256
)

// Metadata calls the namespace shards. Its methods return in bounded time, except
// that a commit waits for the end of an outage if Options.WaitsForOutage says so.
type Metadata interface {
	// Mutate applies request once (N1). If request.Id names a session, the
	// mutation runs under that session or fails with the kind SessionExpired.
	Mutate(ctx context.Context, request *namespacepb.MutateRequest) (*namespacepb.MutateResponse, error)
	ReadExtents(ctx context.Context, request *namespacepb.ReadExtentsRequest) (*namespacepb.ReadExtentsResponse, error)
	Reserve(ctx context.Context, request *namespacepb.ReserveRequest) (*namespacepb.ReserveResponse, error)
}

// Blocks makes blocks durable, as blockclient.Client does.
type Blocks interface {
	Put(ctx context.Context, hash block.Hash, data []byte, epoch ids.Epoch) error
	Stamp(ctx context.Context, hash block.Hash, blockLength int, epoch ids.Epoch) error
	ConfirmCopies(ctx context.Context, request blockclient.CopyRequest) (blockclient.CopyResult, error)
}

// Options configures a Store. The fields up to WaitsForOutage are required.
type Options struct {
	// WaitForBytes, if not nil, precedes each read and write. It fails only if ctx ends.
	WaitForBytes func(ctx context.Context, byteCount int, isRead bool) error
	Metadata     Metadata
	Session      *controlclient.Session
	Blocks       Blocks
	Cache        *blockcache.Cache
	Clock        *hlc.Clock
	// IsClusterFull reports, without blocking, whether writes must fail with ENOSPC.
	IsClusterFull func() bool
	// IsFreeingSpace reports, without blocking, whether a full cluster will soon accept writes again.
	IsFreeingSpace func() bool
	// Timeout bounds an open's wait for the replacement of an expired session.
	Timeout time.Duration
	// WaitsForOutage reports whether a read, write or save that has timed out is repeated.
	WaitsForOutage func() bool
	// WriteBufferBytes bounds the bytes that all writers have not uploaded yet.
	// The default is 256 MiB, and the minimum 32 MiB.
	WriteBufferBytes int64
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Store opens the readers and writers of one client and bounds their memory.
type Store struct {
	options     Options
	session     session
	metrics     *metrics
	buffers     *bufferBudget
	uploadSlots *fairqueue.Semaphore
	uploads     uploadQueues
	holds       holdTable
	// reservations has a *reservation key for each one that needs a renewal.
	reservations  sync.Map
	outageWarning rate.Sometimes
	// configuredCacheBytes is the capacity of the cache under an unlimited budget.
	configuredCacheBytes int64
	sharedVersions       sharedVersionTable
	blockLists           blockListCache

	// ctx ends at Close. Uploads and holds run under it.
	ctx         context.Context
	cancel      context.CancelFunc
	maintenance sync.WaitGroup
}

// NewStore returns a store, which the caller closes.
func NewStore(options Options) *Store {
	return newStore(options, controlSession{options.Session})
}

func newStore(options Options, session session) *Store {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.WriteBufferBytes = cmp.Or(options.WriteBufferBytes, defaultWriteBufferBytes)
	s := &Store{
		options:       options,
		session:       session,
		buffers:       newBufferBudget(options.WriteBufferBytes),
		uploadSlots:   fairqueue.NewSemaphore(fairqueue.SemaphoreOptions{Size: maxUploadCount}),
		holds:         holdTable{protections: make(map[*protection]struct{})},
		outageWarning: rate.Sometimes{Interval: time.Minute},
	}
	s.configuredCacheBytes = options.Cache.GetCapacityBytes()
	s.sharedVersions.versions = make(map[versionKey]*sharedVersion)
	s.metrics = newMetrics(options.Registerer, s.buffers)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.maintenance.Go(s.maintainHolds)
	s.maintenance.Go(s.maintainReservations)
	return s
}

// Close aborts the uploads in flight. Remaining holds end with the session.
func (s *Store) Close() {
	s.cancel()
	s.maintenance.Wait()
}

// session is the part of controlclient.Session that the store uses.
type session interface {
	ID() ids.SessionID
	GetEpoch() ids.Epoch
	WaitForReplacement(ctx context.Context, expired ids.SessionID) (ids.SessionID, error)
	pinLatestEpoch() epochPin
	// pinEpoch returns nil if epoch can no longer be pinned.
	pinEpoch(epoch ids.Epoch) epochPin
}

// epochPin keeps the GC horizon at or below an epoch until it is released.
type epochPin interface {
	GetEpoch() ids.Epoch
	Release()
}

type controlSession struct{ *controlclient.Session }

func (s controlSession) pinLatestEpoch() epochPin { return s.Pin() }

func (s controlSession) pinEpoch(epoch ids.Epoch) epochPin {
	if pin, ok := s.PinAt(epoch); ok {
		return pin
	}
	return nil
}

func (s *Store) waitForBytes(ctx context.Context, byteCount int, isRead bool) error {
	if s.options.WaitForBytes == nil {
		return nil
	}
	return s.options.WaitForBytes(ctx, byteCount, isRead)
}
