package simulation

import (
	"fmt"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// The first client only reads, so it stays with a deposed leader that answers.
const namespaceClientCount = 5

// namespaceScenario runs conflicting creates, links, removals, renames and reads
// across shards. It checks that their history is linearizable (N1 to N4), that
// every transaction ends, and that the result is a consistent tree.
type namespaceScenario struct {
	*metadata
	workload    *namespacetest.Workload
	activeCount int
	isEnding    bool
	// splitsDirectories adds splits, and listings that are checked name by name.
	splitsDirectories bool
}

func runNamespaceScenario(w *world.World) error {
	return new(namespaceScenario).runAndCheck(w, nil)
}

func runSplitScenario(w *world.World) error {
	return (&namespaceScenario{splitsDirectories: true}).runAndCheck(w, nil)
}

func runNamespaceGrowthScenario(w *world.World) error {
	return (&namespaceScenario{splitsDirectories: w.DrawChance(0.5)}).runAndCheck(w, new(growthOptions))
}

func (s *namespaceScenario) runAndCheck(w *world.World, growth *growthOptions) error {
	s.workload, s.activeCount = namespacetest.NewWorkload(w.Random), namespaceClientCount
	s.metadata = newMetadata(w, 2+w.Random.IntN(2), func(*raftcluster.Replica) statestore.StateMachine {
		return control.NewSteppedState()
	})
	defer s.Close()
	s.addGrowth(growth)
	if err := w.Run(timeLimit, s.run); err != nil {
		return err
	}
	return s.workload.CheckHistory()
}

func (s *namespaceScenario) run() {
	w := s.world
	s.Start()
	for index := range namespaceClientCount {
		client := &namespaceClient{metadata: s.metadata, session: uint64(index + 1)}
		routed := namespacetest.NewPartitionClient(client)
		runOperation := func() (kind string, err error) {
			switch {
			case index == 0:
				return "operation", s.workload.RunLookup(routed)
			case s.splitsDirectories:
				return s.workload.RunOperationWithSplits(routed)
			default:
				return "operation", s.workload.RunOperation(client)
			}
		}
		w.NewProcess(fmt.Sprint("client", index)).Go(func() { s.runClient(client, runOperation) })
	}
	if s.growth == nil || s.growth.fault == faultRandom {
		s.InjectFaults(faultPeriod)
	}
	s.waitForGrowth()
	s.isEnding = true
	w.Requiref(w.WaitUntil(time.Minute, func() bool { return s.activeCount == 0 }), "a client's call did not end")
	// Delayed copies of requests may still start transactions.
	w.Sleep(time.Second)
	s.CheckConvergence()
	var shards []namespace.Reader
	w.Requiref(w.WaitUntil(time.Minute, func() bool {
		shards = s.findIdleShards()
		return len(shards) == s.shardCount
	}), "a transaction was not resolved")
	namespacetest.CheckStructure(testingT{w}, shards)
}

// runClient sends bursts that start together with those of the other clients.
func (s *namespaceScenario) runClient(client *namespaceClient, runOperation func() (kind string, err error)) {
	const burstInterval = 400 * time.Millisecond
	w := s.world
	for !s.isEnding {
		w.Sleep(burstInterval - w.Now()%burstInterval + w.DrawDuration(0, 20*time.Millisecond))
		for range w.Random.IntN(8) {
			kind, err := runOperation()
			w.Tracef("session %d: %v", client.session, err)
			w.Counters[fmt.Sprintf("namespace %s, successful=%t", kind, err == nil)]++
		}
	}
	s.activeCount--
}

// findIdleShards returns readers of the shards that have a leader, and neither
// an intent nor a decision.
func (s *namespaceScenario) findIdleShards() (shards []namespace.Reader) {
	for index := range s.shardCount {
		if leader := s.FindLeader(ids.GroupID(index + 1)); leader != nil {
			if machine := leader.Machine.(*shardReplica); len(machine.ListIntents())+len(machine.ListDecisions()) == 0 {
				shards = append(shards, machine.NewReader(leader.GetDB()))
			}
		}
	}
	return shards
}

// testingT reports the failures of testify's assertions as violations.
type testingT struct{ world *world.World }

func (t testingT) Errorf(format string, arguments ...any) {
	t.world.Requiref(false, format, arguments...)
}

func (t testingT) FailNow() { t.world.Sleep(timeLimit) }

// namespaceClient implements namespacetest.DriverCaller.
type namespaceClient struct {
	*metadata
	session, lastSequence uint64
}

func (c *namespaceClient) Lookup(directory uint64, name string) (*namespacepb.Entry, error) {
	response, err := readShard(c.metadata, directory, namespace.Reader.Lookup, &namespacepb.LookupRequest{
		Directory: directory, Name: []byte(name),
	})
	return response.GetEntry(), err
}

func (c *namespaceClient) ReadDirectory(
	request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	return readShard(c.metadata, request.Directory, namespace.Reader.ReadDirectory, request)
}

func (c *namespaceClient) NewRequest(operation any) *namespacepb.MutateRequest {
	c.lastSequence++
	request := namespacetest.WrapOperation(operation)
	request.Id = &namespacepb.MutationID{Session: c.session, Sequence: c.lastSequence}
	return request
}

func (c *namespaceClient) Send(
	request *namespacepb.MutateRequest, directorySlot *uint32,
) (*namespacepb.MutateResponse, error) {
	return c.mutate(request, directorySlot)
}

func (c *namespaceClient) CallDriver(inode uint64, call namespacetest.DriverCall) (any, error) {
	return callOwnerUntilDone(c.metadata, ids.Inode(inode),
		func(l *shardLeader) (any, error) { return call(l.ctx, l.Driver) })
}

func (c *namespaceClient) RunAll(count int, task func(index int)) {
	c.world.RunAll(count, task)
}
