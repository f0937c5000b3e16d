package simulation

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// Each of these directories is on its own shard.
const (
	lockDirectoryIndex = iota
	dataDirectoryIndex
	temporaryDirectoryIndex
	lockShardCount
)

const (
	lockClientCount = 3
	// A holder changes the first of these files by a commit, and the second by a rename.
	committedName, replacedName = "committed", "replaced"
)

// lockScenario has clients change files under a lock file on another shard. Some stop renewing their
// session and continue until a shard refuses them. It checks that a holder sees no change by another (F6).
type lockScenario struct {
	*gcScenario
	lockFile, committedFile uint64
}

type lockClient struct {
	*gcClient
	// abandonedSession gets no renewal, as if the client could not reach the control group.
	abandonedSession *gcSession
}

func runLockScenario(w *world.World) error { return runLocksWithBug(w, noBug) }

func runLockGrowthScenario(w *world.World) error { return runLocks(w, noBug, new(growthOptions)) }

func runLocksWithBug(w *world.World, bug injectedBug) error { return runLocks(w, bug, nil) }

func runLocks(w *world.World, bug injectedBug, growth *growthOptions) error {
	s := &lockScenario{gcScenario: newGCScenario(w, lockShardCount)}
	defer s.Close()
	s.addGrowth(growth)
	s.bug = bug
	return w.Run(timeLimit, s.run)
}

func (s *lockScenario) run() {
	s.Start()
	s.makeDirectories()
	s.lockFile = s.createFile(lockDirectoryIndex, "lock")
	s.committedFile = s.createFile(dataDirectoryIndex, committedName)
	for index := range lockClientCount {
		s.startClient(fmt.Sprint("client", index))
	}
	s.maxPeerDelay = 2 * sessionTimeout
	s.InjectFaults(faultPeriod)
	s.stopClients()
	s.isCollectionOver = true
	s.CheckConvergence()
}

func (s *lockScenario) newCreate(directoryIndex int, name string) *namespacepb.Create {
	return &namespacepb.Create{
		Directory: s.directories[directoryIndex], Name: []byte(name), Mode: syscall.S_IFREG, OpenExisting: true,
	}
}

func (s *lockScenario) createFile(directoryIndex int, name string) (inode uint64) {
	for client := (&gcClient{scenario: s.gcScenario}); ; {
		client.openSession()
		if response, err := client.mutate(client.session, 0, s.newCreate(directoryIndex, name), nil); err == nil {
			return response.Entry.Inode
		}
	}
}

func (s *lockScenario) startClient(name string) {
	w := s.world
	c := &lockClient{gcClient: &gcClient{scenario: s.gcScenario, process: w.NewProcess(name), activeCount: 1}}
	s.clients = append(s.clients, c.gcClient)
	c.process.Go(func() {
		c.openSession()
		c.process.Go(func() {
			// Every client must get the lock after the faults, so no lock of an ended session remains.
			for isDone := false; !isDone; w.Sleep(w.DrawDuration(0, 100*time.Millisecond)) {
				err := s.runUnderLock(c, c.session)
				isDone = err == nil && s.isEnding
				if !errors.Is(err, syscall.EAGAIN) && !fserr.Is(err, fserr.SessionExpired) {
					world.Check(err)
				}
			}
			c.activeCount--
		})
		for ; c.activeCount > 0; w.Sleep(w.DrawDuration(0, sessionTimeout/5)) {
			if c.session != c.abandonedSession {
				c.renewSession()
			}
		}
	})
}

func (s *lockScenario) runUnderLock(c *lockClient, session *gcSession) (err error) {
	w, o := s.world, &gcOperation{gcClient: c.gcClient, session: session}
	setLock := func(lockType namespacepb.LockType) error {
		return o.mutate(&namespacepb.SetLock{Inode: s.lockFile, Lock: &namespacepb.Lock{Type: lockType}})
	}
	if err := setLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE); err != nil {
		return err
	}
	before := s.describeFiles()
	w.Sleep(w.DrawDuration(0, time.Second))
	if after := s.describeFiles(); !s.endedSessions[session.id] {
		w.Counters["checked lock"]++
		w.Requiref(before == after, "the files changed from %s to %s under the lock of session %d",
			before, after, session.id)
	}
	if s.isEnding || w.DrawChance(0.3) {
		if err := s.changeFile(o); err != nil {
			return err
		}
		return setLock(namespacepb.LockType_LOCK_TYPE_UNLOCK)
	}
	for c.abandonedSession = session; err == nil; w.Sleep(w.DrawDuration(0, 100*time.Millisecond)) {
		err = s.changeFile(o)
	}
	c.abandonedSession = nil
	w.Counters["lost lock"]++
	return err
}

func (s *lockScenario) changeFile(o *gcOperation) error {
	if s.world.DrawChance(0.3) {
		return o.mutate(&namespacepb.Commit{Inode: s.committedFile, Size: o.lastID})
	}
	name := fmt.Sprint(o.session.id)
	if err := o.mutate(s.newCreate(temporaryDirectoryIndex, name)); err != nil {
		return err
	}
	source, destination := s.directories[temporaryDirectoryIndex], s.directories[dataDirectoryIndex]
	return o.mutate(namespacetest.NewRename(source, name, destination, replacedName))
}

func (s *lockScenario) describeFiles() (description string) {
	// The sources of renames come first, because a lookup of the destination waits for a staged rename.
	listingRequest := &namespacepb.ReadDirectoryRequest{Directory: s.directories[temporaryDirectoryIndex]}
	listing, err := readShard(s.metadata, listingRequest.Directory, namespace.Reader.ReadDirectory, listingRequest)
	world.Check(err)
	description = fmt.Sprintf("(%d temporary files)", len(listing.Entries))
	for _, name := range []string{replacedName, committedName} {
		request := &namespacepb.LookupRequest{Directory: s.directories[dataDirectoryIndex], Name: []byte(name)}
		response, err := readShard(s.metadata, request.Directory, namespace.Reader.Lookup, request)
		if !errors.Is(err, syscall.ENOENT) {
			world.Check(err)
		}
		description += fmt.Sprintf("(inode %d, version %d)",
			response.GetEntry().GetInode(), response.GetState().GetVersion().GetNumber())
	}
	return description
}
