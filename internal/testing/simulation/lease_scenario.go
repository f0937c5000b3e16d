package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const (
	// The first client only reads, so it stays with a deposed leader that answers.
	leaseClientCount = 4
	threadsPerClient = 2
	// toleratedDrift lets the rates of two clocks differ by the 3% that the client allows for.
	toleratedDrift = 0.015
)

// injectedBug breaks one assumption of the protocol, to show that the scenario detects that.
type injectedBug int

const (
	noBug injectedBug = iota
	bugExcessiveDrift
	bugExtensionWithoutRecalls
	bugUnloggedDuration
	bugReleaseInFirstRound
	bugReleaseBeforeDecisions
	bugMinorityConfirmation
	bugConfirmationByLaterTerm
	bugEarlyAcknowledgement
	bugUnreportedClosedReader
	bugPinAfterCut
	bugPublicationWithoutFence
	bugUntrackedWrites
	bugUncheckedOwnership
	bugUncheckedShardCount
	bugNewHorizonWithOldMarks
)

// leaseScenario runs the namespace workload and changes of inodes through lease caches, with
// drifting clocks and paused holders (N5). Besides the history, it checks after each log entry
// and each response that every unexpired value in every cache equals the committed state.
type leaseScenario struct {
	*metadata
	bug      injectedBug
	workload *namespacetest.Workload
	clients  []*leaseClient
	// references has, by shard, a machine that applies each entry to referenceDatabase when
	// the first replica does.
	references        map[ids.GroupID]*namespace.Machine
	referenceDatabase *pebble.DB
	// inodes has those whose creation has returned. No client can learn the number of another.
	inodes      []ids.Inode
	activeCount int
	isEnding    bool
	// skipProbability is that of skipping an extension. checkCache uses all leases, which would otherwise never expire.
	skipProbability float64
}

func runLeaseScenario(w *world.World) error { return runLeasesWithBug(w, noBug) }

func runLeaseGrowthScenario(w *world.World) error { return runLeases(w, noBug, new(growthOptions)) }

func runLeasesWithBug(w *world.World, bug injectedBug) error { return runLeases(w, bug, nil) }

func runLeases(w *world.World, bug injectedBug, growth *growthOptions) error {
	database, err := namespacetest.OpenMemoryDatabase()
	if err != nil {
		return err
	}
	defer database.Close()
	s := &leaseScenario{
		bug: bug, workload: namespacetest.NewWorkload(w.Random), inodes: []ids.Inode{ids.RootInode},
		references: map[ids.GroupID]*namespace.Machine{}, referenceDatabase: database, skipProbability: 0.5,
	}
	newControl := func(*raftcluster.Replica) statestore.StateMachine { return control.NewSteppedState() }
	s.metadata = newMetadata(w, 1+w.Random.IntN(3), newControl)
	defer s.Close()
	s.addGrowth(growth)
	s.observeCommand = s.applyToReference
	s.leaseSettings = leaseSettings{
		duration:         world.DrawElement(w, 100*time.Millisecond, 300*time.Millisecond, time.Second, 3*time.Second),
		contentionPeriod: world.DrawElement(w, time.Nanosecond, time.Nanosecond, time.Second),
		minHolderCount:   lease.ManyHolders, maxDrift: toleratedDrift, drifts: map[string]float64{},
	}
	if s.leaseSettings.duration <= time.Second && w.DrawChance(0.6) {
		s.leaseSettings.minHolderCount, s.leaseSettings.stablePeriod = 1, w.DrawDuration(time.Millisecond, time.Second)
	} else if s.leaseSettings.duration <= time.Second && w.DrawChance(0.6) {
		// No inode becomes stable, so only popular keys get long leases.
		s.leaseSettings.minHolderCount = 1
	}
	if bug != bugUnloggedDuration {
		s.leaseSettings.loggedDuration = s.leaseSettings.duration
	}
	if bug == bugExcessiveDrift {
		s.leaseSettings.maxDrift = 10 * toleratedDrift
	}
	if err := w.Run(timeLimit, s.run); err != nil {
		return err
	}
	return s.workload.CheckHistory()
}

func (s *leaseScenario) run() {
	w := s.world
	s.Start()
	for index := range leaseClientCount {
		client := s.newClient(uint64(index+1), w.NewProcess(fmt.Sprint("client", index)))
		s.clients = append(s.clients, client)
		for channel := range uint32(threadsPerClient) {
			identities := namespaceClient{session: client.id}
			thread := &leaseThread{leaseClient: client, identities: identities, channel: channel}
			s.activeCount++
			client.process.Go(func() { s.runThread(thread, index > 0) })
		}
	}
	s.InjectFaults(faultPeriod, s.pauseClient, s.pauseClient, s.pauseClient, s.RestartNodeAfterHandover)
	s.waitForGrowth()
	s.isEnding = true
	w.Requiref(w.WaitUntil(time.Minute, func() bool { return s.activeCount == 0 }), "a client's call did not end")
}

func (s *leaseScenario) pauseClient() {
	s.world.Counters["paused holder"]++
	world.DrawElement(s.world, s.clients...).process.Pause(s.DrawFaultDuration())
}

// runThread sends bursts that start together with those of the other threads.
func (s *leaseScenario) runThread(thread *leaseThread, isWriter bool) {
	const burstInterval = 400 * time.Millisecond
	w := s.world
	for writeShare := world.DrawElement(w, 0.05, 0.2, 0.6); !s.isEnding; {
		w.Sleep(burstInterval - w.Now()%burstInterval + w.DrawDuration(0, 20*time.Millisecond))
		for range w.Random.IntN(8) {
			isWrite, concernsName := isWriter && w.DrawChance(writeShare), w.DrawChance(0.7)
			switch inode := world.DrawElement(w, s.inodes...); {
			case isWrite && concernsName:
				w.Tracef("client %d: %v", thread.id, s.workload.RunOperation(thread))
			case concernsName:
				w.Tracef("client %d: %v", thread.id, s.workload.RunLookup(thread))
			case isWrite:
				thread.changeInode(inode)
			case w.DrawChance(0.3):
				// checkCache verifies the leases of this listing.
				_, _ = thread.ReadDirectory(&namespacepb.ReadDirectoryRequest{Directory: uint64(inode)})
			default:
				thread.leaseState(inode)
			}
		}
	}
	s.activeCount--
}

func (s *leaseScenario) applyToReference(group ids.GroupID, index uint64, command []byte) {
	if s.references[group] == nil {
		s.references[group] = namespace.NewMachine(group)
		world.Check(s.references[group].Load(s.referenceDatabase))
	}
	batch := s.referenceDatabase.NewIndexedBatch()
	_, err := s.references[group].Apply(batch, index, command)
	world.Check(err)
	world.Check(batch.Commit(pebble.NoSync))
	s.references[group].ObserveCommit()
	for _, client := range s.clients {
		s.checkCache(client)
	}
}

func (s *leaseScenario) newReferenceReader(inode ids.Inode) namespace.Reader {
	// The target of a split has a higher id than its frozen source.
	groups := slices.Sorted(maps.Keys(s.references))
	for _, group := range slices.Backward(groups) {
		if reader := s.references[group].NewReader(s.referenceDatabase); reader.IsLocal(inode) {
			return reader
		}
	}
	// The source has finished, and the newest shard is not active yet.
	return s.references[groups[len(groups)-1]].NewReader(s.referenceDatabase)
}

// checkCache requires that all that the client could answer now is the committed state.
func (s *leaseScenario) checkCache(client *leaseClient) {
	for _, inode := range s.inodes {
		s.checkState(client, inode)
		for _, name := range []string{"a", "b"} {
			s.checkName(client, inode, name)
		}
	}
}

func (s *leaseScenario) checkName(client *leaseClient, directory ids.Inode, name string) {
	leased := client.cache.Lookup(nil, directory, name)
	if leased.Remaining == 0 {
		return
	}
	// A name with an intent is leased only to the client whose mutation has returned before the
	// intent's resolution, and so has the new target. If that mutation changed nothing, its intent aborts.
	targets, err := s.newReferenceReader(directory).ListPossibleTargets(directory, []byte(name))
	world.Check(err)
	if client.isUnchangedSource[leasepb.MakeEntryKey(directory, name)] {
		targets = targets[:1]
	}
	s.world.Requiref(leased.Entry.EqualVT(targets[len(targets)-1]),
		"client %d resolves %q in directory %d to {%v}, expected the last of %v",
		client.id, name, directory, leased.Entry, targets)
}

func (s *leaseScenario) checkState(client *leaseClient, inode ids.Inode) {
	leased := client.cache.GetState(inode)
	if leased.Value == nil {
		return
	}
	record, err := s.newReferenceReader(inode).ReadInode(inode)
	world.Check(err)
	actual, expected := leased.Value.Attributes, record.Attributes
	isCurrent := actual.EqualVT(expected) && leased.Value.Parent == record.Parent &&
		leased.Value.Version.GetNumber() == record.Newest.GetNumber()
	if leased.IsPartial {
		isCurrent = actual.Mode == expected.Mode && expected.LinkCount > 0
	}
	s.world.Requiref(isCurrent, "client %d has the state {%v} for %s, expected {%v}",
		client.id, leased.Value, leased.Remaining, record)
}
