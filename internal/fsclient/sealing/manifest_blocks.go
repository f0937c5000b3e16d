package sealing

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	// maxPinAge is the number of epochs after which the manifest's blocks are stamped again.
	maxPinAge = 4
	// restampPauseFactor times the duration of a round of stamps passes before the next round.
	restampPauseFactor = 10
	stampParallelism   = 16
)

// manifestBlocks protects the blocks of an unpublished manifest with a pin that advances, because a walk can last
// for days. It is safe for concurrent use.
type manifestBlocks struct {
	cluster Cluster

	// mu guards the fields below, and is held during puts and stamps.
	mu      sync.Mutex
	lengths map[block.Hash]int
	// releasePin is nil before the first put. Every block of lengths has a stamp of at least epoch.
	epoch           ids.Epoch
	releasePin      func()
	nextRestampTime time.Time
}

func (m *manifestBlocks) putBlock(ctx context.Context, hash block.Hash, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.releasePin == nil {
		m.lengths = make(map[block.Hash]int)
		m.epoch, m.releasePin = m.cluster.PinEpoch()
	}
	m.lengths[hash] = len(data)
	return m.cluster.PutBlock(ctx, hash, data, m.epoch)
}

// advanceOldPin does nothing during another call. If a stamp fails, the old pin remains.
func (m *manifestBlocks) advanceOldPin(ctx context.Context) {
	if !m.mu.TryLock() {
		return
	}
	defer m.mu.Unlock()
	if m.releasePin == nil || m.cluster.GetEpoch() <= m.epoch+maxPinAge || time.Now().Before(m.nextRestampTime) {
		return
	}
	start := time.Now()
	_ = m.restampLocked(ctx)
	m.nextRestampTime = time.Now().Add(restampPauseFactor * time.Since(start))
}

func (m *manifestBlocks) restampLocked(ctx context.Context) error {
	epoch, release := m.cluster.PinEpoch()
	err := forkjoin.NewPool(stampParallelism).Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for hash, length := range m.lengths {
			group.Go(func() error { return m.cluster.StampBlock(ctx, hash, length, epoch) })
		}
		return nil
	})
	if err == nil {
		m.epoch, m.releasePin, release = epoch, release, m.releasePin
	}
	release()
	return err
}

// publishBlocks calls publish with the stamp of all blocks. If the fence has passed that, as after a session's
// expiry, it stamps them again and repeats the call (G5).
func (m *manifestBlocks) publishBlocks(ctx context.Context, publish func(stamp ids.Epoch) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := publish(m.epoch); !fserr.Is(err, fserr.Fenced) {
		return err
	}
	if err := m.restampLocked(ctx); err != nil {
		return err
	}
	return publish(m.epoch)
}

// releaseBlocks must follow all other calls.
func (m *manifestBlocks) releaseBlocks() {
	if m.releasePin != nil {
		m.releasePin()
	}
}
