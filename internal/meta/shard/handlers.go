package shard

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// handler serves a call on the leader of its shard.
type handler[Request, Response any] func(l *leader, ctx context.Context, request *Request) (*Response, error)

// serve discards the answer of a leader that was deposed during the call: its
// replica may have been deleted after ReadIndex, and then every key reads as absent.
func (handle handler[Request, Response]) serve(ctx context.Context, l *leader, request *Request) (*Response, error) {
	response, err := handle(l, ctx, request)
	// The reply carries the clock, so that history dates the caller's next change later on every shard.
	l.service.options.Endpoint.Clock.Observe(l.GetLatestHistoryTime())
	if status := l.group.GetStatus(); (!status.IsLeader || status.Term != l.term) && !fserr.Is(err, fserr.NotLeader) {
		return nil, fserr.New(fserr.Unavailable, "term %d of shard %d ended during the call", l.term, l.group.GetID())
	}
	if frozenErr := l.CheckServing(); frozenErr != nil {
		return nil, frozenErr
	}
	return response, convertTableDamage(err)
}

// serveAt is serve for a request that may have been routed with the map from before a split.
func (handle handler[Request, Response]) serveAt(
	ctx context.Context, l *leader, to destination, request *Request,
) (*Response, error) {
	if err := to.checkOwnership(l.GetShardRecord()); err != nil {
		return nil, err
	}
	return handle.serve(ctx, l, request)
}

// convertTableDamage makes the client retry a call that has met a damaged table. The node stops after such an
// error, and another replica then answers.
func convertTableDamage(err error) error {
	if err != nil && fserr.Classify(err).Kind == fserr.Internal && pebble.IsCorruptionError(err) {
		return fserr.New(fserr.Unavailable, "this replica's database is damaged: %v", err)
	}
	return err
}

// destination is the shard that serves a request, and the inode by which it was chosen or 0.
type destination struct {
	group ids.GroupID
	inode ids.Inode
}

func (s *Service) locateInode(inode ids.Inode) destination {
	return destination{s.getInodeGroup(inode), inode}
}

func (d destination) checkOwnership(shard *shardpb.ShardRecord) error {
	if d.inode == 0 {
		return nil
	}
	return namespace.CheckOwnership(shard, d.inode)
}

type route[Request any] func(s *Service, request *Request) destination

func routeByInode[Request any](getInode func(*Request) uint64) route[Request] {
	return func(s *Service, request *Request) destination { return s.locateInode(ids.Inode(getInode(request))) }
}

func routeByGroup[Request any](getGroup func(*Request) uint32) route[Request] {
	return func(_ *Service, request *Request) destination {
		return destination{group: ids.GroupID(getGroup(request))}
	}
}

// registerHandler serves method on leaders, and records its latency under the label name.
func registerHandler[Request, Response any](
	s *Service, name string, method *rpc.Method[Request, Response], getGroup route[Request],
	handle handler[Request, Response],
) {
	method.Handle(s.options.Endpoint.Server, bindToLeader(s, name, getGroup, handle))
}

// bindToLeader returns a function that runs handle if this node leads the request's shard.
func bindToLeader[Request, Response any](
	s *Service, name string, getGroup route[Request], handle handler[Request, Response],
) func(context.Context, *Request) (*Response, error) {
	latency := s.metrics.callSeconds.WithLabelValues(name)
	return func(ctx context.Context, request *Request) (*Response, error) {
		getLeader := s.getLeader
		if isNeededForRecovery(request) {
			getLeader = s.getLeaderForRecovery
		}
		to := getGroup(s, request)
		l, err := getLeader(to.group)
		if err != nil {
			return nil, err
		}
		start := time.Now()
		response, err := handle.serveAt(ctx, l, to, request)
		latency.Observe(time.Since(start).Seconds())
		return response, err
	}
}

// serveRead makes a method of namespace.Reader a linearizable call.
func serveRead[Request, Response any](
	read func(namespace.Reader, *Request) (*Response, error),
) handler[Request, Response] {
	return func(l *leader, ctx context.Context, request *Request) (*Response, error) {
		return txn.Read(ctx, l.Driver, func(reader namespace.Reader) (*Response, error) {
			return read(reader, request)
		})
	}
}

func (s *Service) registerClientMethods() {
	registerHandler(s, "mutate", namespacepb.Mutate,
		routeByInode(func(request *namespacepb.MutateRequest) uint64 { return uint64(request.GetRoutingInode()) }),
		(*leader).mutateAndRecord)
	registerVoterRead(s, "lookup", namespacepb.Lookup,
		routeByInode((*namespacepb.LookupRequest).GetDirectory), (*leader).lookup, (*replica).lookupOnFollower)
	registerVoterRead(s, "get_inode", namespacepb.GetInode,
		routeByInode((*namespacepb.GetInodeRequest).GetInode), (*leader).getInode, (*replica).getInodeOnFollower)
	registerHandler(s, "get_inodes", namespacepb.GetInodes, routeByInode(getFirstInode),
		serveRead(namespace.Reader.GetInodes))
	registerVoterRead(s, "read_directory", namespacepb.ReadDirectory,
		routeByInode((*namespacepb.ReadDirectoryRequest).GetDirectory), (*leader).readDirectory,
		(*replica).readDirectoryOnFollower)
	registerHandler(s, "read_changes", namespacepb.ReadChanges,
		routeByInode((*namespacepb.ReadChangesRequest).GetDirectory), (*leader).readChanges)
	registerHandler(s, "get_partition_layout", namespacepb.GetPartitionLayout,
		routeByInode((*namespacepb.GetPartitionLayoutRequest).GetDirectory),
		serveRead(namespace.Reader.GetPartitionLayout))
	registerHandler(s, "get_split_directory", namespacepb.GetSplitDirectory,
		routeByInode((*namespacepb.GetInodeRequest).GetInode), (*leader).getSplitDirectory)
	registerHandler(s, "read_extents", namespacepb.ReadExtents,
		routeByInode((*namespacepb.ReadExtentsRequest).GetInode), serveRead(namespace.Reader.ReadExtents))
	registerHandler(s, "get_xattr", namespacepb.GetXattr,
		routeByInode((*namespacepb.GetXattrRequest).GetInode), serveRead(namespace.Reader.GetXattr))
	registerHandler(s, "list_xattrs", namespacepb.ListXattrs,
		routeByInode((*namespacepb.ListXattrsRequest).GetInode), serveRead(namespace.Reader.ListXattrs))
	registerHandler(s, "get_seal_manifest", namespacepb.GetSealManifest,
		routeByInode((*namespacepb.GetSealManifestRequest).GetInode), serveRead(namespace.Reader.GetSealManifest))
	registerHandler(s, "test_lock", namespacepb.TestLock,
		routeByInode((*namespacepb.TestLockRequest).GetInode), (*leader).testLock)
	registerHandler(s, "list_versions", namespacepb.ListVersions,
		routeByInode((*namespacepb.ListVersionsRequest).GetInode), serveRead(namespace.Reader.ListVersions))
	registerHandler(s, "list_name_spans", namespacepb.ListNameSpans,
		routeByInode((*namespacepb.ListNameSpansRequest).GetDirectory),
		serveHistoryRead((*namespacepb.ListNameSpansRequest).GetTimeNs, namespace.Reader.ListNameSpans))
	registerHandler(s, "get_past_inode", namespacepb.GetPastInode,
		routeByInode((*namespacepb.GetPastInodeRequest).GetInode),
		serveHistoryRead((*namespacepb.GetPastInodeRequest).GetTimeNs, namespace.Reader.GetPastInode))
	registerHandler(s, "report_accesses", namespacepb.ReportAccesses,
		routeByGroup((*namespacepb.ReportAccessesRequest).GetGroup), (*leader).reportAccesses)
	registerHandler(s, "get_usage", namespacepb.GetUsage,
		routeByGroup((*namespacepb.GetUsageRequest).GetGroup), (*leader).getUsage)
	registerHandler(s, "reserve", namespacepb.Reserve,
		routeByInode((*namespacepb.ReserveRequest).GetInode), (*leader).reserve)
	registerHandler(s, "extend_leases", leasepb.Extend,
		routeByGroup((*leasepb.ExtendRequest).GetGroup), (*leader).extendLeases)
	leasepb.PollRecalls.Handle(s.options.Endpoint.Server, s.pollRecalls)
}

func getFirstInode(request *namespacepb.GetInodesRequest) uint64 {
	if len(request.Inodes) == 0 {
		return uint64(ids.RootInode)
	}
	return request.Inodes[0]
}

func (s *Service) registerAdminMethods() {
	registerHandler(s, "advance_epoch", namespacepb.AdvanceEpoch,
		routeByGroup((*namespacepb.AdvanceEpochRequest).GetGroup), (*leader).advanceEpoch)
	registerHandler(s, "raise_format", namespacepb.RaiseFormat,
		routeByGroup((*namespacepb.RaiseFormatRequest).GetGroup), (*leader).raiseFormat)
	registerHandler(s, "end_sessions", namespacepb.EndSessions,
		routeByGroup((*namespacepb.EndSessionsRequest).GetGroup), (*leader).endSessions)
	registerHandler(s, "reclaim", namespacepb.Reclaim, routeByGroup((*namespacepb.ReclaimRequest).GetGroup),
		(*leader).reclaim)
	registerHandler(s, "set_quota", namespacepb.SetQuota,
		routeByGroup((*namespacepb.SetQuotaRequest).GetGroup), (*leader).setQuota)
	registerHandler(s, "list_moves", namespacepb.ListMoves,
		routeByGroup((*namespacepb.ListMovesRequest).GetGroup), (*leader).listMoves)
	registerHandler(s, "list_project_histories", namespacepb.ListProjectHistories,
		routeByGroup((*namespacepb.ListProjectHistoriesRequest).GetGroup),
		serveRead(namespace.Reader.ListProjectHistories))
	registerHandler(s, "check_history", namespacepb.CheckHistory,
		routeByGroup((*namespacepb.CheckHistoryRequest).GetGroup), serveRead(namespace.Reader.CheckHistory))
	registerHandler(s, "list_abandoned_names", shardpb.ListAbandonedNames,
		routeByGroup((*shardpb.ListAbandonedNamesRequest).GetGroup), serveRead(namespace.Reader.ListAbandonedNames))
	registerHandler(s, "scan_inodes", namespacepb.ScanInodes,
		routeByGroup((*namespacepb.ScanInodesRequest).GetGroup), serveRead(namespace.Reader.ScanInodes))
	registerHandler(s, "scan_entries", namespacepb.ScanEntries,
		routeByGroup((*namespacepb.ScanEntriesRequest).GetGroup), serveRead(namespace.Reader.ScanEntries))
}

func (s *Service) registerPeerMethods() {
	shardpb.Import.Handle(s.options.Endpoint.Server, s.importKeys)
	registerHandler(s, "prepare", shardpb.Prepare, routeByGroup((*shardpb.PrepareRequest).GetGroup), (*leader).prepare)
	registerHandler(s, "resolve", shardpb.Resolve, routeByGroup((*shardpb.ResolveRequest).GetGroup), (*leader).resolve)
	registerHandler(s, "get_decision", shardpb.GetDecision,
		routeByGroup(func(request *shardpb.GetDecisionRequest) uint32 { return request.Transaction.GetDecider() }),
		(*leader).getDecision)
	registerHandler(s, "read_ancestors", shardpb.ReadAncestors,
		routeByInode((*shardpb.ReadAncestorsRequest).GetDirectory), (*leader).readAncestors)
}
