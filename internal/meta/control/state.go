package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const maxSessionCount = 100_000

// The byte that follows the group's prefix in a key.
const (
	countersTag  = 'c'
	diskCacheTag = 'd'
	mapTag       = 'm'
	nameTag      = 'n'
	sessionTag   = 's'
)

// view is the part of the state that long polls wait for. It is immutable.
type view struct {
	// clusterMap is nil until the first leader has logged one.
	clusterMap *controlpb.ClusterMap
	epoch      ids.Epoch
	horizon    ids.Epoch
	cycle      *controlpb.GCCycle
}

// state is the replicated state of the control group. All of it is in memory,
// and Apply writes it through to the database. It makes no decisions: the
// leader does, and logs their results.
type state struct {
	view watch.Value[view]
	// observeMap is called with each new map, before view has it.
	observeMap func(*controlpb.ClusterMap)
	// storageDowntimes is the last that this process has applied, or nil. It is not stored.
	storageDowntimes watch.Value[*controlpb.StorageDowntimes]

	// mu guards the remaining fields.
	mu            sync.RWMutex
	lastSessionID ids.SessionID
	adoptionEpoch uint64
	sessions      map[ids.SessionID]*controlpb.SessionRecord
	nonces        map[uint64]ids.SessionID
	idleTimes     loggedIdleTimes
}

func makeKey(tag byte) []byte {
	return append(multiraft.GetKeyPrefix(ids.ControlGroup), tag)
}

func makeSessionKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64(makeKey(sessionTag), id)
}

func writeRecord(batch *pebble.Batch, key []byte, record rpc.Message) error {
	value := make([]byte, record.SizeVT())
	if _, err := record.MarshalToSizedBufferVT(value); err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}

// scanRecords decodes every record with the given tag.
func scanRecords[Record any, Pointer interface {
	*Record
	rpc.Message
}](reader pebble.Reader, tag byte, visit func(*Record)) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: makeKey(tag), UpperBound: makeKey(tag + 1)})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		record := new(Record)
		if err := Pointer(record).UnmarshalVT(iterator.Value()); err != nil {
			return errors.Join(fmt.Errorf("decode control record %q: %w", iterator.Key(), err), iterator.Close())
		}
		visit(record)
	}
	return iterator.Close()
}

// Load implements multiraft.StateMachine.
func (s *state) Load(reader pebble.Reader) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions, s.nonces = make(map[ids.SessionID]*controlpb.SessionRecord), make(map[uint64]ids.SessionID)
	s.idleTimes = loggedIdleTimes{}
	counters := &controlpb.Counters{FormatVersion: uint32(version.Format1), Epoch: uint64(ids.FirstEpoch)}
	var clusterMap *controlpb.ClusterMap
	err := errors.Join(
		scanRecords(reader, countersTag, func(record *controlpb.Counters) { counters = record }),
		scanRecords(reader, mapTag, func(record *controlpb.ClusterMap) { clusterMap = record }),
		scanRecords(reader, sessionTag, s.addSession),
	)
	if err != nil {
		return err
	}
	if !version.Format(counters.FormatVersion).IsSupported() {
		return fmt.Errorf("control state has format version %d, expected 1 to %d",
			counters.FormatVersion, version.NewestFormat)
	}
	s.lastSessionID, s.adoptionEpoch = ids.SessionID(counters.LastSessionId), counters.AdoptionEpoch
	s.storageDowntimes.Store(nil)
	s.observeMap(clusterMap)
	s.view.Store(view{clusterMap, ids.Epoch(counters.Epoch), ids.Epoch(counters.Horizon), counters.Cycle})
	return nil
}

// Apply implements multiraft.StateMachine. The result is the error of a refused
// command, the response of open_session, or nil.
func (s *state) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	command := new(controlpb.Command)
	if err := command.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode control command %d: %w", index, err)
	}
	if command.StorageDowntimes != nil {
		s.storageDowntimes.Store(command.StorageDowntimes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idleTimes.observeCommand(index, command.IdleTimes)
	next := s.view.Load()
	switch operation := command.Operation.(type) {
	case *controlpb.Command_UpdateMap:
		return s.updateMap(batch, operation.UpdateMap)
	case *controlpb.Command_RaiseClusterVersion:
		return s.raiseClusterVersion(batch, operation.RaiseClusterVersion)
	case *controlpb.Command_OpenSession:
		return s.openSession(batch, operation.OpenSession)
	case *controlpb.Command_AdoptCluster:
		return s.adoptCluster(batch, operation.AdoptCluster)
	case *controlpb.Command_CompleteRecovery:
		return nil, s.raiseCounters(batch, buildRecoveredMap(next.clusterMap, operation.CompleteRecovery))
	case *controlpb.Command_RecordNames:
		return writeCertificates(batch, operation.RecordNames)
	case *controlpb.Command_RecordDiskCache:
		return nil, writeDiskCache(batch, operation.RecordDiskCache)
	case *controlpb.Command_EndSessions:
		return nil, s.endSessions(batch, operation.EndSessions.Ids)
	case *controlpb.Command_ForgetSessions:
		return nil, s.forgetSessions(batch, operation.ForgetSessions.Ids)
	case *controlpb.Command_RaiseEpoch:
		next.epoch = max(next.epoch, ids.Epoch(operation.RaiseEpoch))
	case *controlpb.Command_RaiseHorizon:
		next.horizon = max(next.horizon, min(ids.Epoch(operation.RaiseHorizon), next.epoch))
	case *controlpb.Command_CompleteCycle:
		if layout := next.clusterMap.GetMetadata(); layout.HasSplits() &&
			len(operation.CompleteCycle.Shards) != layout.CountShards() {
			return controlclient.ErrShardSplit, nil // G2
		}
		if operation.CompleteCycle.Epoch > max(next.cycle.GetEpoch(), s.adoptionEpoch) {
			next.cycle = operation.CompleteCycle
		}
	default:
		return nil, fmt.Errorf("control command %d has an operation that this release does not know", index)
	}
	s.view.Store(next)
	return nil, s.writeCounters(batch)
}

func (s *state) writeCounters(batch *pebble.Batch) error {
	current := s.view.Load()
	return writeRecord(batch, makeKey(countersTag), &controlpb.Counters{
		FormatVersion: uint32(current.clusterMap.GetClusterVersion()),
		LastSessionId: uint64(s.lastSessionID),
		Epoch:         uint64(current.epoch),
		Horizon:       uint64(current.horizon),
		Cycle:         current.cycle,
		AdoptionEpoch: s.adoptionEpoch,
	})
}

func (s *state) updateMap(batch *pebble.Batch, delta *controlpb.ClusterMap) (any, error) {
	next := s.view.Load()
	if current := next.clusterMap.GetVersion(); delta.BaseVersion != current {
		return fserr.New(fserr.Unavailable, "map update has base version %d, but the map has version %d",
			delta.BaseVersion, current), nil
	}
	refusal := s.checkNewSplitLocked(next.clusterMap, delta)
	if refusal != nil {
		return refusal, nil
	}
	if next.clusterMap, refusal = next.clusterMap.ApplyDelta(delta); refusal != nil {
		return refusal, nil
	}
	s.observeMap(next.clusterMap)
	s.view.Store(next)
	return nil, writeRecord(batch, makeKey(mapTag), next.clusterMap)
}

func (s *state) raiseClusterVersion(batch *pebble.Batch, delta *controlpb.ClusterMap) (any, error) {
	if format := delta.GetClusterVersion(); !format.IsSupported() {
		return nil, fmt.Errorf("the cluster version is %d, and this program supports 1 to %d",
			format, version.NewestFormat)
	}
	refusal, err := s.updateMap(batch, delta)
	return refusal, errors.Join(err, s.writeCounters(batch))
}

func (s *state) adoptCluster(batch *pebble.Batch, adoption *controlpb.Adoption) (any, error) {
	current := s.view.Load()
	if refusal := current.clusterMap.CheckUnused(); refusal != nil {
		return refusal, nil
	}
	if refusal := checkRestoreAttempt(current.clusterMap, adoption.Map.GetRestoreAttempt()); refusal != nil {
		return refusal, nil
	}
	return nil, s.raiseCounters(batch, buildAdoptedMap(current.clusterMap, adoption))
}

// raiseCounters installs clusterMap, deletes all sessions, and continues epochs and session ids at its version.
func (s *state) raiseCounters(batch *pebble.Batch, clusterMap *controlpb.ClusterMap) error {
	floor := clusterMap.Version
	// The marks of earlier cycles describe other shard states, and could make live blocks garbage.
	next := view{clusterMap: clusterMap, epoch: ids.Epoch(floor), horizon: s.view.Load().horizon}
	s.lastSessionID, s.adoptionEpoch = ids.SessionID(floor-1), floor
	clear(s.sessions)
	clear(s.nonces)
	s.observeMap(next.clusterMap)
	s.view.Store(next)
	return errors.Join(
		batch.DeleteRange(makeKey(sessionTag), makeKey(sessionTag+1), nil),
		writeRecord(batch, makeKey(mapTag), next.clusterMap), s.writeCounters(batch),
	)
}

func (s *state) addSession(record *controlpb.SessionRecord) {
	s.sessions[ids.SessionID(record.Id)] = record
	s.nonces[record.Nonce] = ids.SessionID(record.Id)
}

func (s *state) openSession(batch *pebble.Batch, request *controlpb.OpenSessionRequest) (any, error) {
	epoch := uint64(s.view.Load().epoch)
	if id, isRetry := s.nonces[request.Nonce]; isRetry {
		return &controlpb.OpenSessionResponse{SessionId: uint64(id), Epoch: epoch}, nil
	}
	if len(s.sessions) >= maxSessionCount {
		return fserr.New(fserr.Overloaded, "the cluster has the maximum of %d sessions", maxSessionCount), nil
	}
	if version.Format(request.NewestFormat) < version.Format7 && s.view.Load().clusterMap.GetMetadata().HasSplits() {
		return fserr.New(fserr.Conflict, "this client is too old for a cluster whose shards were split; "+
			"upgrade it to release 0.6.0 or later"), nil
	}
	s.lastSessionID++
	record := &controlpb.SessionRecord{
		Id: uint64(s.lastSessionID), Name: request.Name, Nonce: request.Nonce, Owner: request.Owner,
		NewestFormat: request.NewestFormat, ExcludesSplits: request.ExcludesSplits,
	}
	s.addSession(record)
	err := errors.Join(writeRecord(batch, makeSessionKey(record.Id), record), s.writeCounters(batch))
	return &controlpb.OpenSessionResponse{SessionId: record.Id, Epoch: epoch}, err
}

func (s *state) endSessions(batch *pebble.Batch, sessions []uint64) error {
	for _, id := range sessions {
		if record := s.sessions[ids.SessionID(id)]; record != nil {
			record.IsEnded = true
			if err := writeRecord(batch, makeSessionKey(id), record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *state) forgetSessions(batch *pebble.Batch, sessions []uint64) error {
	for _, id := range sessions {
		if record := s.sessions[ids.SessionID(id)]; record.GetIsEnded() {
			delete(s.sessions, ids.SessionID(id))
			delete(s.nonces, record.Nonce)
			if err := batch.Delete(makeSessionKey(id), nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// getLiveSessionName returns the name of a session, and whether it is live.
func (s *state) getLiveSessionName(id ids.SessionID) (string, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	record := s.sessions[id]
	return record.GetName(), record != nil && !record.IsEnded
}

func (s *state) listLiveSessions() []ids.SessionID {
	s.mu.RLock()
	defer s.mu.RUnlock()
	live := make([]ids.SessionID, 0, len(s.sessions))
	for id, record := range s.sessions {
		if !record.IsEnded {
			live = append(live, id)
		}
	}
	return live
}

// listEndedSessions returns the sessions whose end some shard may not have
// logged, in ascending order, and an id below which all shards have logged the
// end of every session.
func (s *state) listEndedSessions() (ended []uint64, forgottenBelow ids.SessionID) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	forgottenBelow = s.lastSessionID + 1
	for id, record := range s.sessions {
		forgottenBelow = min(forgottenBelow, id)
		if record.IsEnded {
			ended = append(ended, record.Id)
		}
	}
	slices.Sort(ended)
	return ended, forgottenBelow
}
