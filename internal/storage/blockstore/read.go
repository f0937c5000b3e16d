package blockstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// Lookup returns what the index says about a block, or an error of the kind NotFound.
func (store *Store) Lookup(hash block.Hash) (Info, error) {
	if err := store.acquire(); err != nil {
		return Info{}, err
	}
	defer store.release()
	existing, err := store.findEntry(hash)
	return existing.toInfo(hash), err
}

func (store *Store) findEntry(hash block.Hash) (entry, error) {
	store.readLimits.lookups <- struct{}{}
	existing, found, err := store.index.get(hash)
	<-store.readLimits.lookups
	if err == nil && !found {
		err = fserr.New(fserr.NotFound, "block %s", hash)
	}
	return existing, err
}

// Read returns a range of a block as a bufpool buffer, in the form that
// block.VerifyPayload takes. A length of 0 selects the whole block. The bytes
// are not verified, and a corrupt copy is served too: the range may be intact.
// ctx ends only the wait behind other reads.
func (store *Store) Read(ctx context.Context, hash block.Hash, offset, length int) ([]byte, error) {
	return store.readPayload(ctx, hash, func(existing entry) ([]byte, error) {
		if length == 0 {
			length = existing.length
		}
		if err := block.CheckRange(offset, length, existing.length); err != nil {
			return nil, err
		}
		payload := bufpool.Get(block.PayloadSize(existing.length, length))
		err := store.readBodyAt(existing, payload[:length], block.TreeSize(existing.length)+offset)
		if err == nil && len(payload) > length {
			err = store.readBodyAt(existing, payload[length:], 0)
		}
		return payload, err
	})
}

// readPayload is readBlock for a get.
func (store *Store) readPayload(
	ctx context.Context, hash block.Hash, read func(entry) ([]byte, error),
) ([]byte, error) {
	select {
	case store.readLimits.reads <- struct{}{}:
		defer func() { <-store.readLimits.reads }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := store.acquire(); err != nil {
		return nil, err
	}
	defer store.release()
	_, payload, err := store.readBlock(hash, read)
	if err == nil {
		store.readBytes.Add(uint64(max(len(payload), minActivityBytes)))
	}
	return payload, err
}

// Verify rereads a block from the device, compares it and its hash tree with its
// hash, and records the result. It returns an error of the kind NotFound or Corrupt
// unless the store has a good copy.
func (store *Store) Verify(hash block.Hash) (Info, error) {
	if err := store.acquire(); err != nil {
		return Info{}, err
	}
	defer store.release()
	existing, _, err := store.readBlock(hash, func(existing entry) ([]byte, error) {
		return nil, store.checkBodyOnDevice(existing, func(body []byte) error {
			return verifyBody(hash, body, existing.length, existing.kind)
		})
	})
	if err == nil && (existing.corrupt || existing.isUnverified) {
		err = store.setCorrupt(hash, existing.location, false)
	}
	existing.corrupt, existing.isUnverified = fserr.Is(err, fserr.Corrupt), false
	return existing.toInfo(hash), err
}

// readBlock looks up hash and calls read, which returns a bufpool buffer. It
// follows a block that is moved or deleted meanwhile, and marks the copy if read
// fails with the kind Corrupt.
func (store *Store) readBlock(hash block.Hash, read func(entry) ([]byte, error)) (entry, []byte, error) {
	var failed location
	var readErr error
	for {
		punchCount := store.punchCount.Load()
		existing, err := store.findEntry(hash)
		if err != nil {
			return entry{}, nil, err
		}
		if existing.location == failed {
			return existing, nil, errors.Join(readErr, store.setCorrupt(hash, failed, true))
		}
		var buffer []byte
		if buffer, readErr = read(existing); readErr == nil && !store.mayHaveReadHole(hash, existing, punchCount) {
			return existing, buffer, nil
		}
		bufpool.Put(buffer)
		if fserr.Is(readErr, fserr.Corrupt) {
			failed = existing.location
		} else if readErr != nil {
			return existing, nil, readErr
		}
	}
}

// mayHaveReadHole reports whether the record existing, which was looked up at punchCount, may have been freed since.
func (store *Store) mayHaveReadHole(hash block.Hash, existing entry, punchCount uint64) bool {
	if store.punchCount.Load() == punchCount {
		return false
	}
	current, err := store.findEntry(hash)
	return err != nil || current.location != existing.location
}

// readBody returns the hash tree and the bytes of a block in one bufpool buffer.
func (store *Store) readBody(existing entry) ([]byte, error) {
	body := bufpool.Get(block.TreeSize(existing.length) + existing.length)
	return body, store.readBodyAt(existing, body, 0)
}

// readBodyAt fills buffer from an offset in a record's body.
func (store *Store) readBodyAt(existing entry, buffer []byte, offset int) error {
	reader, err := store.files.openReader(existing.segment)
	if err == nil {
		defer reader.release()
		var count int
		if count, err = reader.ReadAt(buffer, existing.offset+recordHeaderSize+int64(offset)); count == len(buffer) {
			return nil
		}
	}
	return classifyReadError(existing, err)
}

// classifyReadError gives a missing or short file and a media error the kind Corrupt.
func classifyReadError(existing entry, err error) error {
	kind := fserr.Unavailable
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		kind = fserr.Corrupt
	}
	return fserr.New(kind, "read segment %d at offset %d: %v", existing.segment, existing.offset, err)
}

func splitBody(body []byte, blockLength int) (tree, data []byte) {
	treeSize := len(body) - blockLength
	return body[:treeSize], body[treeSize:]
}

func verifyBody(hash block.Hash, body []byte, blockLength int, kind Kind) error {
	tree, data := splitBody(body, blockLength)
	if kind != 0 {
		return fragment.Verify(hash, data)
	}
	expectedTree := bufpool.Get(len(tree))
	defer bufpool.Put(expectedTree)
	if block.BuildTree(expectedTree, data) != hash || !bytes.Equal(tree, expectedTree) {
		return fserr.New(fserr.Corrupt, "block %s: the stored copy does not match its hash", hash)
	}
	return nil
}

// setCorrupt records a verification's result, unless the copy was replaced since.
func (store *Store) setCorrupt(hash block.Hash, verified location, corrupt bool) error {
	var isChanged bool
	err := store.index.update(func(update *indexUpdate) error {
		existing, found, err := update.get(hash)
		if err != nil || !found || existing.location != verified ||
			existing.corrupt == corrupt && !existing.isUnverified {
			return err
		}
		existing.corrupt, existing.isUnverified, isChanged = corrupt, false, true
		return update.set(hash, existing)
	})
	if err == nil && isChanged && corrupt {
		store.options.Logger.Warn("block is corrupt", "hash", hash, "segment",
			verified.segment, "offset", verified.offset)
		if store.options.OnCorrupt != nil {
			store.options.OnCorrupt(hash)
		}
	}
	return err
}
