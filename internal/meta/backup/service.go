package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const holdWait = 2 * time.Second

// Options configures a Service.
type Options struct {
	// Address is the advertised address of the node.
	Address  string
	Endpoint *rpc.Endpoint
	// GetMap returns the node's cluster map, or nil.
	GetMap func() *placement.Map
}

// Service serves the backup methods of one metadata node.
type Service struct {
	options Options
	// machines maps a ids.GroupID to its *machine.
	machines sync.Map

	// ctx ends every capture.
	ctx      context.Context
	cancel   context.CancelFunc
	captures sync.WaitGroup
}

// NewService registers the backup methods on the endpoint's server.
func NewService(options Options) *Service {
	s, server := &Service{options: options}, options.Endpoint.Server
	s.ctx, s.cancel = context.WithCancel(context.Background())
	backuppb.Prepare.Handle(server, s.prepareCapture)
	backuppb.Hold.Handle(server, s.holdBlocks)
	backuppb.Read.Handle(server, s.readPage)
	backuppb.List.Handle(server, s.listBackups)
	backuppb.Release.Handle(server, s.releaseBackup)
	backuppb.Confirm.Handle(server, s.confirmBackup)
	backuppb.Restore.Handle(server, s.restoreShard)
	shardpb.FindHeldMarks.Handle(server, s.findHeldMarks)
	snapshotpb.UpdateSeries.Handle(server, s.updateSeries)
	snapshotpb.ListSeries.Handle(server, s.listSeries)
	snapshotpb.PrepareCut.Handle(server, s.prepareCut)
	snapshotpb.ConfirmCut.Handle(server, s.confirmCut)
	snapshotpb.ReadTransactions.Handle(server, s.readTransactions)
	snapshotpb.ResolveCut.Handle(server, s.resolveCut)
	snapshotpb.ReadCut.Handle(server, s.readCut)
	snapshotpb.RenewCut.Handle(server, s.renewCut)
	snapshotpb.ReleaseCut.Handle(server, s.releaseCut)
	return s
}

// WrapShard returns the state machine to run in place of inner.
func (s *Service) WrapShard(group *multiraft.Group, inner shard.StateMachine) multiraft.StateMachine {
	wrapped := &machine{StateMachine: inner, id: group.GetID(), group: group, clock: s.options.Endpoint.Clock}
	s.machines.Store(group.GetID(), wrapped)
	return wrapped
}

// Close frees all snapshots. No handler may be running.
func (s *Service) Close() {
	s.cancel()
	s.captures.Wait()
}

func (s *Service) getMachine(shardID uint32) (*machine, error) {
	if found, ok := s.machines.Load(ids.GroupID(shardID)); ok {
		return found.(*machine), nil
	}
	err := fserr.New(fserr.NotLeader, "this node has no replica of shard %d", shardID)
	if clusterMap := s.options.GetMap(); clusterMap != nil {
		if addresses := clusterMap.GetReplicaAddresses(ids.GroupID(shardID)); len(addresses) > 0 {
			err.Redirect = addresses[0]
		}
	}
	return nil, err
}

// confirmLeadership returns the machine of a shard and the term in which this node
// leads it. The reads that follow are linearizable.
func (s *Service) confirmLeadership(ctx context.Context, shardID uint32) (*machine, uint64, error) {
	m, err := s.getMachine(shardID)
	if err != nil {
		return nil, 0, err
	}
	term, err := m.group.ReadIndex(ctx)
	if err == nil && m.GetShardRecord() == nil && s.isSplitTarget(shardID) {
		err = fserr.New(fserr.Unavailable, "shard %d is not active yet", shardID)
	}
	return m, term, cmp.Or(err, checkOwnership(m.GetShardRecord(), 0))
}

// isSplitTarget is true unless the node's map shows that the shard is as old as the cluster.
func (s *Service) isSplitTarget(shardID uint32) bool {
	clusterMap := s.options.GetMap()
	return clusterMap != nil && int(shardID) > clusterMap.Record().GetMetadata().CountShardsAt(1)
}

// scanTable is scanRange over the keys with a tag. It fails if term has ended,
// because a replica that was deleted meanwhile reads as empty (G2).
func (m *machine) scanTable(term uint64, tag byte, visit func(key, value []byte) (bool, error)) error {
	return m.scanInTerm(term, m.makeKey(tag), m.makeKey(tag+1), visit)
}

func (m *machine) scanInTerm(term uint64, start, end []byte, visit func(key, value []byte) (bool, error)) error {
	err := scanRange(m.group.GetDB(), start, end, visit)
	if status := m.group.GetStatus(); err == nil && (!status.IsLeader || status.Term != term) {
		return fserr.New(fserr.Unavailable, "term %d of shard %d ended during the scan", term, m.group.GetID())
	}
	return err
}

// ScanHeldMarks visits the marks of a shard's backups and snapshots. A GC cycle calls it after
// it has taken its own snapshot. A backup with an earlier cut is then logged,
// has failed with its term, or is running on this node and is waited for.
func (s *Service) ScanHeldMarks(
	ctx context.Context, shardID ids.GroupID, includesInherited bool, visit func(placement.Mark) error,
) error {
	m, term, err := s.confirmLeadership(ctx, uint32(shardID))
	if err != nil {
		return err
	}
	// The series come first: marks that they have lost by now are in each backup with an earlier cut.
	visitChunk := newChunkVisitor(visit)
	if err := m.scanTable(term, seriesMarksTag, visitChunk); err != nil {
		return err
	}
	if current := m.capture.Load(); current != nil {
		select {
		case <-current.held:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	backups, err := m.readBackups(term)
	if err != nil {
		return err
	}
	return m.scanTable(term, marksTag, func(key, value []byte) (bool, error) {
		if !includesInherited && slices.ContainsFunc(backups, func(backup *backuppb.Backup) bool {
			return backup.IsInherited && bytes.HasPrefix(key, m.makeBackupKey(marksTag, backup.Id))
		}) {
			return true, nil
		}
		return visitChunk(key, value)
	})
}

// HasInheritedBackup reports whether a shard holds a backup with IsInherited.
func (s *Service) HasInheritedBackup(ctx context.Context, shardID ids.GroupID) (bool, error) {
	response, err := s.listBackups(ctx, &backuppb.ListRequest{ShardId: uint32(shardID)})
	return slices.ContainsFunc(response.GetBackups(), (*backuppb.Backup).GetIsInherited), err
}

func (s *Service) prepareCapture(
	ctx context.Context, request *backuppb.PrepareRequest,
) (*backuppb.PrepareResponse, error) {
	if request.Backup == nil {
		return nil, fserr.New(fserr.Invalid, "the request has no backup")
	}
	m, term, err := s.confirmLeadership(ctx, request.ShardId)
	if err != nil {
		return nil, err
	}
	// From Format5, only a command before version.OldestPeerRelease names no session.
	if known := s.options.GetMap(); known != nil && request.Backup.CreatorSession == 0 &&
		known.Record().GetClusterVersion() >= version.Format5 {
		return nil, fserr.New(fserr.Invalid, "this command is too old to back up the cluster; "+
			"upgrade it to release %s or later", version.OldestPeerRelease)
	}
	m.captureMu.Lock()
	defer m.captureMu.Unlock()
	response, previous := &backuppb.PrepareResponse{Address: s.options.Address}, m.capture.Load()
	if previous != nil && previous.backup.Id == request.Backup.Id {
		return response, nil
	}
	if previous != nil {
		// The later backup wins, so an abandoned one blocks nothing.
		previous.cancel()
		<-previous.held
	}
	captureCtx, cancel := context.WithCancel(s.ctx)
	current := newCapture(m, request.Backup, term, cancel)
	if known := s.options.GetMap(); known != nil && known.Record().GetClusterVersion() >= version.Format3 {
		current.firstTag = backupTag
	}
	m.capture.Store(current)
	s.captures.Go(func() { current.run(captureCtx) })
	if m.clock.Latest() > request.Backup.TimeNanoseconds {
		cancel()
		<-current.held
		return nil, fserr.New(fserr.Conflict, "the clock of shard %d has passed the time of the backup",
			request.ShardId)
	}
	return response, nil
}

// findCapture returns the running capture of a backup, and renews its timeout.
func (s *Service) findCapture(shardID uint32, backupID uint64) (*capture, error) {
	if m, err := s.getMachine(shardID); err == nil {
		if current := m.capture.Load(); current != nil && current.backup.Id == backupID {
			current.idleTimer.Reset(captureIdleTimeout)
			return current, nil
		}
	}
	return nil, fserr.New(fserr.Conflict,
		"this node is not taking backup %016x of shard %d; it restarted, or another backup began", backupID, shardID)
}

func (s *Service) holdBlocks(_ context.Context, request *backuppb.HoldRequest) (*backuppb.HoldResponse, error) {
	current, err := s.findCapture(request.ShardId, request.BackupId)
	if err != nil {
		return nil, err
	}
	if current.clock.Latest() <= current.backup.TimeNanoseconds {
		return nil, fserr.New(fserr.Invalid, "the caller's clock has not passed the time of backup %016x",
			request.BackupId)
	}
	current.startHold()
	select {
	case <-current.held:
	case <-time.After(holdWait):
		return &backuppb.HoldResponse{}, nil
	}
	if current.holdErr != nil {
		return nil, current.holdErr
	}
	indexOffset, err := current.getIndexOffset()
	return &backuppb.HoldResponse{IsDone: true, IndexOffset: indexOffset}, err
}

func (s *Service) readPage(_ context.Context, request *backuppb.ReadRequest, _ []byte) (*backuppb.Page, []byte, error) {
	current, err := s.findCapture(request.ShardId, request.BackupId)
	if err != nil {
		return nil, nil, err
	}
	select {
	case <-current.held:
	default:
		return nil, nil, fserr.New(fserr.Invalid, "backup %016x of shard %d is not held yet",
			request.BackupId, request.ShardId)
	}
	page, err := current.readPage(request)
	if err == nil && len(page.Keys) == 0 {
		current.cancel()
	}
	return page, nil, err
}

func (s *Service) listBackups(ctx context.Context, request *backuppb.ListRequest) (*backuppb.ListResponse, error) {
	m, term, err := s.confirmLeadership(ctx, request.ShardId)
	if err != nil {
		return nil, err
	}
	backups, err := m.readBackups(term)
	return &backuppb.ListResponse{Backups: backups}, err
}

func (m *machine) readBackups(term uint64) (backups []*backuppb.Backup, err error) {
	err = m.scanTable(term, backupTag, func(_, value []byte) (bool, error) {
		backup := new(backuppb.Backup)
		backups = append(backups, backup)
		return true, backup.UnmarshalVT(value)
	})
	return backups, err
}

func (s *Service) releaseBackup(
	ctx context.Context, request *backuppb.ReleaseRequest,
) (*backuppb.ReleaseResponse, error) {
	m, term, err := s.confirmLeadership(ctx, request.ShardId)
	if err != nil {
		return nil, err
	}
	if current, err := s.findCapture(request.ShardId, request.BackupId); err == nil {
		current.cancel()
		<-current.held
	}
	command := &backuppb.Command{Action: &backuppb.Command_Release{Release: request.BackupId}}
	if request.IsAbandoned {
		command.Action = &backuppb.Command_ReleaseAbandoned{ReleaseAbandoned: request.BackupId}
	}
	return &backuppb.ReleaseResponse{}, proposeCommand(ctx, m.group, term, command)
}

func (s *Service) restoreShard(ctx context.Context, step *backuppb.RestoreStep) (*backuppb.RestoreResponse, error) {
	m, term, err := s.confirmLeadership(ctx, step.ShardId)
	if err != nil {
		return nil, err
	}
	isReserved := func(key []byte) bool { return len(key) == 0 || key[0] < backupTag || key[0] == endTag }
	if page := step.GetWrite(); len(page.GetKeys()) != len(page.GetValues()) ||
		slices.ContainsFunc(page.GetKeys(), isReserved) || markInheritedBackups(page, step.BackupId) != nil {
		return nil, fserr.New(fserr.Invalid, "step %d of the restore has a malformed page", step.Sequence)
	}
	clusterMap := s.options.GetMap()
	if clusterMap == nil {
		return nil, fserr.New(fserr.Unavailable, "the cluster map is not known")
	}
	if err := clusterMap.Record().CheckUnused(); err != nil {
		return nil, err
	}
	return &backuppb.RestoreResponse{}, proposeCommand(ctx, m.group, term, &backuppb.Command{
		Action: &backuppb.Command_Restore{Restore: step},
	})
}

// markInheritedBackups sets IsInherited in the backups of page other than restoredID. It confirms
// all of them, because a file is written before the confirmation of its backup.
func markInheritedBackups(page *backuppb.Page, restoredID uint64) (err error) {
	for index, key := range page.GetKeys() {
		if key[0] != backupTag {
			continue
		}
		backup := new(backuppb.Backup)
		if err := backup.UnmarshalVT(page.Values[index]); err != nil {
			return err
		}
		backup.IsInherited, backup.CreatorSession = backup.Id != restoredID, 0
		if page.Values[index], err = backup.MarshalVT(); err != nil {
			return err
		}
	}
	return nil
}
