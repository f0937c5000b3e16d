package namespace

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// recordCacheCells bounds a replica's cache to a few MiB.
const recordCacheCells = 1 << 14

// maxCachedBytes excludes the inodes of files with long block lists.
const maxCachedBytes = 512

// recordCache is a direct-mapped, write-through cache of entry, inode and quota
// records, absent ones included. It spares a lookup two searches of the LSM
// tree, which otherwise take a quarter of a node's CPU.
//
// A cell that has a key holds that key's value in the database. Before a batch
// that writes a key is committed, the key's cell is made dirty, which sends its
// readers to the database; it is refilled after the commit. So a reader that has
// seen one write of a batch sees all of them, through the cache or not. A reader
// fills a cell only if it has not changed since before the reader's database read.
type recordCache struct {
	seed  maphash.Seed
	cells [recordCacheCells]atomic.Pointer[cachedRecord]
	// written has the writes of the uncommitted batch. It belongs to Apply.
	written []*cachedRecord
}

// cachedRecord is immutable, and is stored in a cell at most once.
type cachedRecord struct {
	key []byte
	// value is nil if the key is absent. No cached record is empty.
	value []byte
}

// dirtyCell marks a cell whose key the uncommitted batch may have written.
var dirtyCell = new(cachedRecord)

func newRecordCache() *recordCache {
	return &recordCache{seed: maphash.MakeSeed()}
}

func (c *recordCache) getCell(k []byte) *atomic.Pointer[cachedRecord] {
	return &c.cells[maphash.Bytes(c.seed, k)%recordCacheCells]
}

// read returns the value of k, which the caller must not modify, or nil. reader
// is the live database or the uncommitted batch. A nil cache reads through.
func (c *recordCache) read(reader pebble.Reader, k key) ([]byte, error) {
	if c == nil {
		value, _, err := readValue(reader, k)
		return value, err
	}
	cell := c.getCell(k)
	cached := cell.Load()
	if cached != nil && bytes.Equal(cached.key, k) {
		return cached.value, nil
	}
	value, _, err := readValue(reader, k)
	if err == nil && cached != dirtyCell && len(value) <= maxCachedBytes {
		cell.CompareAndSwap(cached, &cachedRecord{key: k, value: value})
	}
	return value, err
}

// recordWrite notes that the batch sets k to value, or deletes it if value is nil.
func (c *recordCache) recordWrite(k key, value []byte) {
	if c != nil {
		c.getCell(k).Store(dirtyCell)
		c.written = append(c.written, &cachedRecord{key: k, value: value})
	}
}

// publishWrites refills the dirty cells, after their batch has been committed.
func (c *recordCache) publishWrites() {
	// Only the last write to a cell may appear in it, even for an instant.
	for index := len(c.written) - 1; index >= 0; index-- {
		written := c.written[index]
		cell := c.getCell(written.key)
		if len(written.value) > maxCachedBytes {
			written = new(cachedRecord)
		}
		cell.CompareAndSwap(dirtyCell, written)
	}
	clear(c.written)
	c.written = c.written[:0]
}

// readCachedRecord is readRecord for the tables of entries, inodes and quotas.
func readCachedRecord[T any, P recordPointer[T]](r Reader, k key) (P, error) {
	value, err := r.records.Load().read(r.database, k)
	if value == nil {
		return nil, err
	}
	return decodeRecord[T, P](k, value)
}

// writeCachedRecord is the only way to set an entry, inode or quota. It retains k.
func (e *execution) writeCachedRecord(k key, stored record) error {
	value := make([]byte, stored.SizeVT())
	if _, err := stored.MarshalToSizedBufferVT(value); err != nil {
		return err
	}
	e.records.Load().recordWrite(k, value)
	return e.batch.Set(k, value, nil)
}

// deleteCachedRecord is the only way to delete an entry, inode or quota. It retains k.
func (e *execution) deleteCachedRecord(k key) error {
	e.records.Load().recordWrite(k, nil)
	return e.batch.Delete(k, nil)
}
