// Package diskset presents the block stores in a storage node's data directories as
// one store. It detaches a disk that fails or hangs, and attaches its replacement.
//
// Invariants:
//   - A block may be on any disk, and after a disk's return on several. Its stamp is
//     the highest of its copies, and it is corrupt only if all of them are.
//   - No call waits for a disk after that disk has been detached.
//   - The last attached disk is never detached. Its fault is the node's fault.
//   - A disk with the blocks of another cluster is never attached.
package diskset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// openTimeout is how long Open waits for further disks after the first has opened.
// Run attaches those that take longer.
const openTimeout = 30 * time.Second

// Options configures a Set.
type Options struct {
	// Directories has one data directory per disk, and at least one.
	Directories []string
	// InventoryPath is a file outside Directories that records their mount points and
	// capacities. If it is empty, they are forgotten when the Set is closed.
	InventoryPath string
	// Store applies to each disk. Its FS and Logger are required, and its Directory is ignored.
	Store blockstore.Options
}

// Set is the disks of one storage node. Its methods may be called concurrently. Those
// that share a name with a method of blockstore.Store have the same contract.
type Set struct {
	options   Options
	slots     []*slot
	inventory *inventory
	// attached holds the disks in service. It is never empty, and the slices are immutable.
	attached watch.Value[[]*disk]
	// identity does not change after BindCluster.
	identity Identity
	// deletionMutex keeps Delete from removing the copy that removeDuplicate retains.
	deletionMutex sync.RWMutex
}

// Open opens the disks in parallel. It fails if none is usable, or if they belong to
// different clusters.
func Open(options Options) (*Set, error) {
	inventory, err := loadInventory(options.InventoryPath, options.Directories)
	if err != nil {
		return nil, err
	}
	set := &Set{options: options, inventory: inventory}
	for _, directory := range options.Directories {
		set.slots = append(set.slots, newSlot(set, directory))
	}
	var disks []*disk
	var failures []error
	for _, result := range set.openAll() {
		if failures = append(failures, result.err); result.disk != nil {
			disks = append(disks, result.disk)
		}
	}
	if len(disks) == 0 {
		return nil, errors.Join(failures...)
	}
	set.attached.Store(disks)
	if set.identity, err = selectIdentity(disks); err != nil {
		return nil, errors.Join(err, set.Close())
	}
	return set, nil
}

// openAll returns the result of each slot's first attempt, or the zero result after openTimeout.
func (set *Set) openAll() []openResult {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	results := make([]openResult, len(set.slots))
	var workers sync.WaitGroup
	for index, slot := range set.slots {
		workers.Go(func() {
			if results[index] = slot.openDisk(ctx); results[index].disk != nil {
				time.AfterFunc(openTimeout, cancel)
			}
		})
	}
	workers.Wait()
	return results
}

// Run probes, detaches and attaches disks until ctx ends. BindCluster must precede it.
func (set *Set) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for _, slot := range set.slots {
		workers.Go(func() { slot.run(ctx) })
	}
	set.runDeduplication(ctx)
	workers.Wait()
}

// WatchDisks returns a channel that closes when a disk is next attached or detached, or has rebuilt its index.
func (set *Set) WatchDisks() <-chan struct{} {
	_, changed := set.attached.Watch()
	return changed
}

func (set *Set) notifyWatchers() { set.attached.Update(func(disks []*disk) []*disk { return disks }) }

// Close closes the attached disks. Run must have returned.
func (set *Set) Close() error {
	disks := set.attached.Load()
	results := make(chan error, len(disks))
	for _, disk := range disks {
		go func() { results <- disk.store.Close() }()
	}
	const closeTimeout = time.Minute
	timeout := time.After(closeTimeout)
	var failures []error
	for range disks {
		select {
		case err := <-results:
			failures = append(failures, err)
		case <-timeout:
			return fmt.Errorf("%d disks did not close within %s", len(disks)-len(failures), closeTimeout)
		}
	}
	return errors.Join(failures...)
}

// detachDisk takes failed out of service, unless it is the last disk, and reports whether it did.
func (set *Set) detachDisk(failed *disk) (isDetached bool) {
	if len(set.attached.Load()) == 1 {
		return false // An update would wake the watchers.
	}
	set.attached.Update(func(disks []*disk) []*disk {
		if isDetached = len(disks) > 1; !isDetached {
			return disks
		}
		failed.detach()
		return slices.DeleteFunc(slices.Clone(disks), func(other *disk) bool { return other == failed })
	})
	return isDetached
}

// ForEachDisk calls work for all attached disks in parallel, and returns the first error.
// The context of a call ends when its disk is detached, and the call is then abandoned.
func (set *Set) ForEachDisk(ctx context.Context, work func(context.Context, *blockstore.Store) error) error {
	_, err := callEach(set.attached.Load(), func(disk *disk) (struct{}, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(disk.attachment, cancel)()
		return struct{}{}, work(ctx, disk.store)
	})
	return cmp.Or(err, ctx.Err())
}
