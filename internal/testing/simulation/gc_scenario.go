package simulation

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const (
	copyCount        = 3
	storageNodeCount = 4
	gcClientCount    = 3
)

// gcScenario runs garbage collection continuously while clients write, read and
// remove files, reuse just-deleted content, and sleep past their sessions. It
// checks that every saved or open version has three good copies of its blocks
// at all times (B1, G1 to G6), and that all other blocks go in the end.
type gcScenario struct {
	*metadata
	bug          injectedBug
	storageNodes []*storageNode
	clients      []*gcClient
	// contents has the few blocks that exist, so that most puts are duplicates.
	contents    [][]byte
	directories []uint64
	markSets    [][]placement.Mark

	// savedVersions has the newest committed version of each linked file, and
	// endedSessions the sessions whose end is committed. Only checks read them.
	savedVersions map[uint64]*namespacepb.Version
	removedFiles  map[uint64]bool
	endedSessions map[ids.SessionID]bool
	// snapshotVersions has the version in each published snapshot, by series.
	snapshotVersions map[uint64]*namespacepb.Version

	// deferralChance is the probability that a cycle ends before its mark.
	deferralChance float64

	isEnding, isCollectionOver bool
}

// newGCScenario returns a scenario without storage nodes.
func newGCScenario(w *world.World, shardCount int) *gcScenario {
	s := &gcScenario{
		savedVersions: map[uint64]*namespacepb.Version{}, removedFiles: map[uint64]bool{},
		endedSessions: map[ids.SessionID]bool{}, snapshotVersions: map[uint64]*namespacepb.Version{},
	}
	s.metadata = newMetadata(w, shardCount, func(replica *raftcluster.Replica) statestore.StateMachine {
		return &controlReplica{SteppedState: control.NewSteppedState(), scenario: s, replica: replica}
	})
	return s
}

func runGCScenario(w *world.World) error { return runGCWithBug(w, noBug) }

func runGCWithBug(w *world.World, bug injectedBug) error { return runGC(w, bug, 0, nil) }

func runGCGrowthScenario(w *world.World) error {
	return runGC(w, noBug, world.DrawElement(w, 0, 0.5), new(growthOptions))
}

func runGC(w *world.World, bug injectedBug, deferralChance float64, growth *growthOptions) error {
	s := newGCScenario(w, 1+w.Random.IntN(2))
	s.bug, s.deferralChance = bug, deferralChance
	defer s.Close()
	s.addGrowth(growth)
	s.observeResult = s.recordResult
	for index := range world.DrawElement(w, 8, 24, 64) {
		s.contents = append(s.contents, fmt.Appendf(nil, "block %d", index))
	}
	for index := range storageNodeCount {
		node := &storageNode{scenario: s, name: fmt.Sprint("storage", index), files: vfs.NewCrashableMem()}
		node.openStore()
		defer func() { world.Check(node.store.Close()) }()
		s.storageNodes = append(s.storageNodes, node)
	}
	return w.Run(timeLimit, s.run)
}

func (s *gcScenario) run() {
	w := s.world
	s.Start()
	for _, node := range s.storageNodes {
		node.start()
	}
	s.makeDirectories()
	for index := range gcClientCount {
		s.clients = append(s.clients, startGCClient(s, fmt.Sprint("client", index)))
	}
	crashStorage := func() { world.DrawElement(w, s.storageNodes...).crash() }
	pauseClient := func() { world.DrawElement(w, s.clients...).pause(w.DrawDuration(0, 3*sessionTimeout)) }
	s.InjectFaults(faultPeriod, crashStorage, crashStorage, pauseClient, pauseClient, pauseClient)

	s.stopClients()
	w.Requiref(w.WaitUntil(time.Minute, func() bool { w.Sleep(time.Second); return s.findGarbage() == "" }), "%s",
		s.findGarbage())
	s.isCollectionOver = true
	s.CheckConvergence()
	s.checkSavedFiles("the run")
}

func (s *gcScenario) stopClients() {
	s.waitForGrowth()
	s.isEnding = true
	isIdle := s.world.WaitUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(s.clients, func(client *gcClient) bool { return client.activeCount > 0 })
	})
	s.world.Requiref(isIdle, "a client's call did not end")
}

// makeDirectories creates at least one directory on each shard.
func (s *gcScenario) makeDirectories() {
	client := &gcClient{scenario: s}
	for shardCount := s.shardCount; len(s.directories) < shardCount || s.growth != nil && len(s.directories) < 4; {
		client.openSession()
		slot := uint32(len(s.directories))
		if s.growth != nil { // The splits move every second slot of a shard.
			slot += uint32(shardCount * s.world.Random.IntN(4))
		}
		create := &namespacepb.Create{
			Directory: uint64(ids.RootInode), Name: fmt.Append(nil, client.session.id), Mode: syscall.S_IFDIR,
		}
		if response, err := client.mutate(client.session, 0, create, &slot); err == nil {
			s.directories = append(s.directories, response.Entry.Inode)
		}
	}
}

func (s *gcScenario) recordResult(result *namespace.Result) {
	state := result.Mutate.GetState()
	switch inode := state.GetAttributes().GetInode(); {
	case state == nil || s.removedFiles[inode]:
	case state.Attributes.LinkCount == 0:
		s.removedFiles[inode] = true
		delete(s.savedVersions, inode)
	case state.Version.GetNumber() > s.savedVersions[inode].GetNumber():
		s.savedVersions[inode] = state.Version
		s.checkVersion(inode, state.Version, "its commit")
	}
}

func (s *gcScenario) checkSavedFiles(event string) {
	for _, inode := range slices.Sorted(maps.Keys(s.savedVersions)) {
		s.checkVersion(inode, s.savedVersions[inode], event)
	}
	for _, series := range slices.Sorted(maps.Keys(s.snapshotVersions)) {
		s.checkVersion(series, s.snapshotVersions[series], event+", in a snapshot")
	}
}

func (s *gcScenario) checkVersion(inode uint64, version *namespacepb.Version, event string) {
	for _, extent := range version.GetExtents() {
		count := 0
		for _, node := range s.storageNodes {
			if node.hasGoodCopy(block.Hash(extent.Hash)) {
				count++
			}
		}
		s.world.Requiref(count >= copyCount, "after %s, block %x of version %d of inode %d has %d copies",
			event, extent.Hash[:4], version.Number, inode, count)
	}
}

// findGarbage describes a stored block that no saved file has, or returns "".
func (s *gcScenario) findGarbage() string {
	isSaved := map[block.Hash]bool{}
	for _, version := range s.savedVersions {
		for _, extent := range version.Extents {
			isSaved[block.Hash(extent.Hash)] = true
		}
	}
	for _, node := range s.storageNodes {
		for _, hash := range node.listBlocks() {
			if !isSaved[hash] {
				return fmt.Sprintf("%s still has the unreferenced block %x", node.name, hash[:4])
			}
		}
	}
	return ""
}
