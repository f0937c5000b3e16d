package diskset

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// PutFragment selects a disk as Put does.
func (set *Set) PutFragment(key block.Hash, stored []byte, stamp ids.Epoch) (ids.Epoch, error) {
	return set.putOnDisk(key, stored, stamp,
		func(store *blockstore.Store, stored []byte, stamp ids.Epoch) (ids.Epoch, error) {
			return store.PutFragment(key, stored, stamp)
		})
}

// ReadFragment returns a range of a fragment as a bufpool buffer.
func (set *Set) ReadFragment(ctx context.Context, key block.Hash, offset, length int, withPrefix bool) ([]byte, error) {
	return callHolder(set, key, func(disk *disk) ([]byte, error) {
		return disk.store.ReadFragment(ctx, key, offset, length, withPrefix)
	})
}

// MayHaveFragments is false only if no attached disk has a fragment.
func (set *Set) MayHaveFragments() bool {
	return slices.ContainsFunc(set.attached.Load(), func(disk *disk) bool { return disk.store.MayHaveFragments() })
}

// ListFragments returns the fragments of the block hash on all disks.
func (set *Set) ListFragments(hash block.Hash) ([]blockstore.Info, error) {
	if !set.MayHaveFragments() {
		return nil, nil
	}
	fragments, err := callEach(set.attached.Load(), func(disk *disk) ([]blockstore.Info, error) {
		return disk.store.ListFragments(hash)
	})
	return slices.Concat(fragments...), err
}
