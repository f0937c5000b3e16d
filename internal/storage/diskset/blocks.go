package diskset

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

var rankingSeed = maphash.MakeSeed()

// rankDisks orders the attached disks for a new block by rendezvous hashing, weighted by
// available space. All disks then become full together, an empty one does not get every
// write, and concurrent puts of one block nearly always select the same disk.
func (set *Set) rankDisks(hash block.Hash) []*disk {
	type rankingKey struct {
		hash      block.Hash
		directory string
	}
	disks := slices.Clone(set.attached.Load())
	scores := make(map[*disk]float64, len(disks))
	for _, disk := range disks {
		draw := (float64(maphash.Comparable(rankingSeed, rankingKey{hash, disk.slot.directory})>>12) + 0.5) / (1 << 52)
		scores[disk] = float64(disk.lastUsage.Load().AvailableBytes) / -math.Log(draw)
	}
	slices.SortFunc(disks, func(left, right *disk) int { return cmp.Compare(scores[right], scores[left]) })
	return disks
}

// storedCopy is one disk's copy of a block.
type storedCopy struct {
	blockstore.Info
	disk *disk
}

// findCopy returns the first good copy that an index reports, so that a slow disk delays no
// other disk's blocks. Without one it returns a corrupt copy, or else an error, which has the
// kind NotFound only if every disk answered.
func (set *Set) findCopy(hash block.Hash) (storedCopy, error) {
	type lookupResult struct {
		storedCopy
		err error
	}
	disks := set.attached.Load()
	results := make(chan lookupResult, len(disks))
	for _, target := range disks {
		go func() {
			info, err := callDisk(target, func(disk *disk) (blockstore.Info, error) { return disk.store.Lookup(hash) })
			results <- lookupResult{storedCopy{info, target}, err}
		}()
	}
	var best lookupResult
	for index := range disks {
		switch result := <-results; {
		case result.err == nil && !result.Corrupt:
			return result.storedCopy, nil
		case index == 0 || result.err == nil || fserr.Is(best.err, fserr.NotFound):
			best = result
		}
	}
	return best.storedCopy, best.err
}

// callHolder applies operation to the disk that has the block hash.
func callHolder[Value any](set *Set, hash block.Hash, operation func(*disk) (Value, error)) (Value, error) {
	if !set.hasSeveralDisks() {
		return operation(set.attached.Load()[0])
	}
	stored, err := set.findCopy(hash)
	if err != nil {
		return *new(Value), err
	}
	return callDisk(stored.disk, operation)
}

// Lookup returns what an index says about a block.
func (set *Set) Lookup(hash block.Hash) (blockstore.Info, error) {
	return callHolder(set, hash, func(disk *disk) (blockstore.Info, error) { return disk.store.Lookup(hash) })
}

// Read returns a range of a block as a bufpool buffer.
func (set *Set) Read(ctx context.Context, hash block.Hash, offset, length int) ([]byte, error) {
	return callHolder(set, hash, func(disk *disk) ([]byte, error) { return disk.store.Read(ctx, hash, offset, length) })
}

// Verify rereads a block and records the result.
func (set *Set) Verify(hash block.Hash) (blockstore.Info, error) {
	return callHolder(set, hash, func(disk *disk) (blockstore.Info, error) { return disk.store.Verify(hash) })
}

// Put stores a block on the disk that has it already, or else on the first ranked disk that accepts it.
func (set *Set) Put(hash block.Hash, data []byte, stamp ids.Epoch, hint blockstore.CacheHint) (ids.Epoch, error) {
	return set.putOnDisk(hash, data, stamp,
		func(store *blockstore.Store, data []byte, stamp ids.Epoch) (ids.Epoch, error) {
			return store.Put(hash, data, stamp, hint)
		})
}

func (set *Set) putOnDisk(
	hash block.Hash, data []byte, stamp ids.Epoch, put func(*blockstore.Store, []byte, ids.Epoch) (ids.Epoch, error),
) (ids.Epoch, error) {
	if !set.hasSeveralDisks() {
		return put(set.attached.Load()[0].store, data, stamp)
	}
	disks := set.rankDisks(hash)
	if existing, err := set.findCopy(hash); err == nil {
		others := slices.DeleteFunc(disks, func(other *disk) bool { return other == existing.disk })
		disks, stamp = slices.Insert(others, 0, existing.disk), max(stamp, existing.Stamp)
	}
	var failure error
	for _, target := range disks {
		private := bufpool.Get(len(data)) // An abandoned put outlives the caller's buffer.
		copy(private, data)
		storedStamp, err := callDisk(target, func(disk *disk) (ids.Epoch, error) {
			defer bufpool.Put(private)
			return put(disk.store, private, stamp)
		})
		if !fserr.Is(err, fserr.NoSpace) && !fserr.Is(err, fserr.Unavailable) && !isUnclassified(err) {
			return storedStamp, err
		}
		if failure == nil || fserr.Is(failure, fserr.NoSpace) {
			failure = err
		}
	}
	return 0, failure
}

// isUnclassified reports whether err comes unchanged from the operating system or the index.
func isUnclassified(err error) bool { return err != nil && fserr.Classify(err).Kind == fserr.Internal }

// RaiseStamps raises the stamps of all copies of blocks.
func (set *Set) RaiseStamps(blocks []blockstore.Info) ([]bool, error) {
	blocks = slices.Clone(blocks)
	results, err := callEach(set.attached.Load(), func(disk *disk) ([]bool, error) {
		return disk.store.RaiseStamps(blocks)
	})
	if err != nil {
		return nil, err
	}
	stamped := results[0]
	for _, result := range results[1:] {
		for index, isStamped := range result {
			stamped[index] = stamped[index] || isStamped
		}
	}
	return stamped, nil
}

// Delete deletes each copy of hashes for which condition holds. condition is called
// concurrently, and after an error also after Delete has returned.
func (set *Set) Delete(hashes []block.Hash, condition func(blockstore.Info) bool) ([]blockstore.Info, error) {
	set.deletionMutex.RLock()
	defer set.deletionMutex.RUnlock()
	hashes = slices.Clone(hashes)
	deleted, err := callEach(set.attached.Load(), func(disk *disk) ([]blockstore.Info, error) {
		return disk.store.Delete(hashes, condition)
	})
	return slices.Concat(deleted...), err
}
