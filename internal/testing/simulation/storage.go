package simulation

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/sweep"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// storageNode runs the production block store and sweep. It is a world.Server.
type storageNode struct {
	scenario *gcScenario
	name     string
	files    *vfs.MemFS
	// store stays open while the node is down, so that checks can read it.
	store *blockstore.Store
	// process is nil while the node is down.
	process *world.Process
}

func (n *storageNode) GetMachine() string { return n.name }

func (n *storageNode) GetProcess() *world.Process { return n.process }

func (n *storageNode) openStore() {
	var err error
	n.store, err = blockstore.Open(blockstore.Options{Directory: "/blocks", FS: n.files, SegmentBytes: 2 << 10})
	world.Check(err)
}

func (n *storageNode) start() {
	n.process = n.scenario.world.NewProcess(n.name)
	n.process.Go(n.runSweeps)
}

// crash cuts the node's power, and starts it again later.
func (n *storageNode) crash() {
	if n.process == nil {
		return
	}
	s := n.scenario
	s.world.Tracef("%s: crash", n.name)
	s.world.Counters["storage crash"]++
	n.process.Kill()
	n.process, n.files = nil, n.files.CrashClone(vfs.CrashCloneCfg{})
	world.Check(n.store.Close())
	n.openStore()
	s.checkSavedFiles("the crash of " + n.name)
	s.world.After(s.DrawFaultDuration(), n.start)
}

func (n *storageNode) runSweeps() {
	s, w, ctx := n.scenario, n.scenario.world, context.Background()
	for ; !s.isCollectionOver; w.Sleep(w.DrawDuration(0, 800*time.Millisecond)) {
		cycle, err := callControl(s, func(l *controlLeader) (*controlpb.GCCycle, error) { return l.GetCycle(), nil })
		world.Check(err)
		if cycle == nil {
			continue
		}
		result, err := sweep.Sweeper{Store: n.store, Marks: s}.Sweep(ctx, cycle, nil)
		world.Check(err)
		if result.DeletedCount == 0 {
			continue
		}
		w.Tracef("%s: swept %d blocks in cycle %d", n.name, result.DeletedCount, cycle.Epoch)
		w.Counters["swept block"] += int(result.DeletedCount)
		if w.DrawChance(0.2) {
			world.Check(n.store.Compact(ctx, 0, func(context.Context, int) error { return nil }))
		}
		s.checkSavedFiles("a sweep of " + n.name)
	}
}

// hasGoodCopy reads and verifies a block.
func (n *storageNode) hasGoodCopy(hash block.Hash) bool {
	data, err := n.store.Read(context.Background(), hash, 0, 0)
	if fserr.Is(err, fserr.NotFound) {
		return false
	}
	world.Check(err)
	world.Check(block.Verify(hash, data))
	return true
}

func (n *storageNode) listBlocks() (hashes []block.Hash) {
	for _, data := range n.scenario.contents {
		if hash := block.Sum(data); n.hasGoodCopy(hash) {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}
