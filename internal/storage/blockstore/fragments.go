package blockstore

import (
	"bytes"
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A fragment is stored like a block whose hash is its key, so stamps, the sweep, the scrub and compaction
// treat both alike. A checksum verifies it, and the space for its record's hash tree has zeros.

// Kind is 0 for a copy of a block, and otherwise 1 plus the index of a fragment.
type Kind uint8

// IsFragment reports whether Hash is the key of a fragment, and Length its stored length.
func (info Info) IsFragment() bool { return info.Kind != 0 }

// GetFragmentIndex returns -1 for a copy.
func (info Info) GetFragmentIndex() int { return int(info.Kind) - 1 }

// GetBlockHash returns the hash of the block that this is a copy or a fragment of.
func (info Info) GetBlockHash() block.Hash {
	return fragment.MakeKey(info.Hash, info.GetFragmentIndex())
}

// PutFragment is Put for a result of fragment.Encode. It replaces a stored fragment with other bytes.
func (store *Store) PutFragment(key block.Hash, stored []byte, stamp ids.Epoch) (ids.Epoch, error) {
	if err := fragment.Verify(key, stored); err != nil {
		return 0, err
	}
	header, _ := fragment.DecodeHeader(key, stored)
	written := &record{
		recordHeader: recordHeader{hash: key, length: len(stored), stamp: stamp, kind: Kind(header.Index + 1)},
		tree:         zeros[:block.TreeSize(len(stored))], data: stored,
	}
	_, err := store.Lookup(header.Hash)
	return store.putRecord(written, relocationAppender, store.space.getOverdraftBytes(err == nil))
}

// ReadFragment returns a range of a fragment's slice in a bufpool buffer, followed by its prefix if withPrefix
// is set. The bytes are not verified. ctx ends only the wait behind other reads.
func (store *Store) ReadFragment(
	ctx context.Context, key block.Hash, offset, length int, withPrefix bool,
) ([]byte, error) {
	return store.readPayload(ctx, key, func(existing entry) ([]byte, error) {
		sliceLength := existing.length - fragment.PrefixSize
		if existing.kind == 0 || offset < 0 || length < 0 || offset > sliceLength-length {
			return nil, fserr.New(fserr.NotFound, "fragment %s has no range with offset %d and length %d",
				key, offset, length)
		}
		start, payloadSize := block.TreeSize(existing.length), length
		if withPrefix {
			payloadSize += fragment.PrefixSize
		}
		payload := bufpool.Get(payloadSize)
		err := store.readBodyAt(existing, payload[:length], start+fragment.PrefixSize+offset)
		if err == nil && withPrefix {
			err = store.readBodyAt(existing, payload[length:], start)
		}
		return payload, err
	})
}

// MayHaveFragments is false only if the store has no fragment. It does no I/O.
func (store *Store) MayHaveFragments() bool {
	if store.acquire() != nil {
		return true
	}
	defer store.release()
	return store.index.hasFragmentsKey.Load()
}

// ListFragments returns the store's fragments of the block hash, good or corrupt.
func (store *Store) ListFragments(hash block.Hash) (fragments []Info, _ error) {
	if err := store.acquire(); err != nil {
		return nil, err
	}
	defer store.release()
	if !store.index.hasFragmentsKey.Load() {
		return nil, nil
	}
	store.readLimits.lookups <- struct{}{}
	defer func() { <-store.readLimits.lookups }()
	first := hash
	first[block.HashSize-1] = 0
	err := store.index.scan(first, func(key block.Hash, existing entry) bool {
		if info := existing.toInfo(key); info.IsFragment() && info.GetBlockHash() == hash {
			fragments = append(fragments, info)
		}
		return bytes.HasPrefix(key[:], hash[:block.HashSize-1])
	})
	return fragments, err
}
