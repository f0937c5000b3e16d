package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// counterMachine counts its commands. It keeps no state in memory.
type counterMachine struct{ key []byte }

func (counterMachine) Load(pebble.Reader) error { return nil }

func (m counterMachine) Apply(batch *pebble.Batch, _ uint64, _ []byte) (any, error) {
	count, err := m.readCount(batch)
	return count + 1, errors.Join(err, batch.Set(m.key, binary.BigEndian.AppendUint64(nil, count+1), nil))
}

func (m counterMachine) readCount(reader pebble.Reader) (uint64, error) {
	value, closer, err := reader.Get(m.key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return binary.BigEndian.Uint64(value), nil
}

// counterHistory is what clients know about one group's counter.
type counterHistory struct {
	// highestCount is the highest value that any call has returned.
	highestCount uint64
	// incrementResults has the values that increments have returned.
	incrementResults map[uint64]bool
}

// raftScenario checks that counters which multiraft replicates are linearizable:
// no call sees less than an earlier call did, and no two increments are the same.
type raftScenario struct {
	world     *world.World
	cluster   *raftcluster.Cluster
	histories []counterHistory
	isEnding  bool
	bug       injectedBug
}

func runRaftScenario(w *world.World) error { return runRaftWithBug(w, noBug) }

func runRaftWithBug(w *world.World, bug injectedBug) error {
	s := &raftScenario{world: w, bug: bug}
	for range 1 + w.Random.IntN(3) {
		s.histories = append(s.histories, counterHistory{incrementResults: map[uint64]bool{}})
	}
	s.cluster = raftcluster.New(w, raftcluster.Options{
		GroupCount: len(s.histories),
		NewStateMachine: func(replica *raftcluster.Replica) statestore.StateMachine {
			return counterMachine{statestore.GetKeyPrefix(replica.Group)}
		},
	})
	defer s.cluster.Close()
	return w.Run(timeLimit, func() {
		s.cluster.Start()
		for client, call := range slices.Repeat([]func(
			ids.GroupID,
		) error{s.increment, s.readOnLeader, s.readOnVoter, s.readAndConfirm}, 2) {
			w.NewProcess(fmt.Sprint("client", client)).Go(func() { s.runClient(call) })
		}
		s.cluster.InjectFaults(faultPeriod)
		s.isEnding = true
		s.cluster.CheckConvergence()
		for group := range s.histories {
			for s.increment(ids.GroupID(group)) != nil {
				w.Sleep(50 * time.Millisecond)
			}
		}
	})
}

func (s *raftScenario) runClient(call func(ids.GroupID) error) {
	w := s.world
	for !s.isEnding {
		w.Sleep(w.DrawDuration(0, 80*time.Millisecond))
		if err := call(ids.GroupID(w.Random.IntN(len(s.histories)))); !raftcluster.IsTransient(err) {
			world.Check(err)
		}
	}
}

func (s *raftScenario) increment(group ids.GroupID) error {
	history := &s.histories[group]
	minimum := history.highestCount + 1
	command := binary.BigEndian.AppendUint64(make([]byte, s.world.Random.IntN(200)), s.world.Random.Uint64())
	result, err := raftcluster.CallLeader(s.cluster, group, func(replica *raftcluster.Replica) (any, error) {
		return replica.Propose(context.Background(), command)
	})
	if err != nil {
		return err
	}
	count := result.(uint64)
	s.world.Requiref(!history.incrementResults[count], "two increments of group %d returned %d", group, count)
	history.incrementResults[count] = true
	s.recordCount("increment", group, count, minimum)
	return nil
}

// readOnLeader stays with a deposed leader for as long as that answers.
func (s *raftScenario) readOnLeader(group ids.GroupID) error {
	return s.checkRead("read", group, raftcluster.CallLeader, (*raftcluster.Replica).ReadIndex)
}

func (s *raftScenario) readOnVoter(group ids.GroupID) error {
	return s.checkRead("read on any voter", group, raftcluster.CallRandomNode, (*raftcluster.Replica).ReadIndexOnVoter)
}

func (s *raftScenario) readAndConfirm(group ids.GroupID) error {
	minimum := s.histories[group].highestCount
	count, err := raftcluster.CallLeaderAndConfirm(s.cluster, group,
		func(replica *raftcluster.Replica) (uint64, *multiraftpb.ReadQuorum, error) {
			quorum, err := replica.GetReadQuorum(replica.GetStatus().Term)
			if err != nil {
				return 0, nil, err
			}
			switch quorum = quorum.CloneVT(); s.bug {
			case bugMinorityConfirmation:
				quorum.NeededCount = max(quorum.NeededCount, 1) - 1
			case bugConfirmationByLaterTerm:
				quorum.Term++
			}
			count, err := replica.Machine.(counterMachine).readCount(replica.GetDB())
			return count, quorum, err
		})
	if err == nil {
		s.recordCount("client-confirmed read", group, count, minimum)
	}
	return err
}

// checkRead reads the counter after readIndex, on the replica that callReplica chooses.
func (s *raftScenario) checkRead(
	operation string, group ids.GroupID,
	callReplica func(*raftcluster.Cluster, ids.GroupID, func(*raftcluster.Replica) (uint64, error)) (uint64, error),
	readIndex func(*raftcluster.Replica, context.Context) (uint64, error),
) error {
	minimum := s.histories[group].highestCount
	count, err := callReplica(s.cluster, group, func(replica *raftcluster.Replica) (uint64, error) {
		if _, err := readIndex(replica, context.Background()); err != nil {
			return 0, err
		}
		return replica.Machine.(counterMachine).readCount(replica.GetDB())
	})
	if err == nil {
		s.recordCount(operation, group, count, minimum)
	}
	return err
}

func (s *raftScenario) recordCount(operation string, group ids.GroupID, count, minimum uint64) {
	s.world.Counters[operation]++
	s.world.Tracef("%s of group %d: %d", operation, group, count)
	s.world.Requiref(count >= minimum, "a %s of group %d returned %d, expected at least %d",
		operation, group, count, minimum)
	s.histories[group].highestCount = max(s.histories[group].highestCount, count)
}
