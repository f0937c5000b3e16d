package namespace

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// record is a stored protobuf message.
type record interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(buffer []byte) error
}

type recordPointer[T any] interface {
	*T
	record
}

// readRecord returns the record at k, or nil if there is none.
func readRecord[T any, P recordPointer[T]](reader pebble.Reader, k key) (P, error) {
	value, closer, err := reader.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read key %x: %w", []byte(k), err)
	}
	defer closer.Close()
	return decodeRecord[T, P](k, value)
}

func decodeRecord[T any, P recordPointer[T]](k key, value []byte) (P, error) {
	decoded := P(new(T))
	if err := decoded.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("decode the %T at key %x: %w", decoded, []byte(k), err)
	}
	return decoded, nil
}

// readValue returns a copy of the value at k, and whether there is one.
func readValue(reader pebble.Reader, k key) (value []byte, exists bool, err error) {
	stored, closer, err := reader.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, fmt.Errorf("read key %x: %w", []byte(k), err)
	}
	defer closer.Close()
	return append(value, stored...), true, nil
}

// writeRecord encodes value directly into batch.
func writeRecord(batch *pebble.Batch, k key, value record) error {
	operation := batch.SetDeferred(len(k), value.SizeVT())
	copy(operation.Key, k)
	if _, err := value.MarshalToSizedBufferVT(operation.Value); err != nil {
		return fmt.Errorf("encode the %T at key %x: %w", value, []byte(k), err)
	}
	return operation.Finish()
}

// errStopScan ends a scan without an error.
var errStopScan = errors.New("stop the scan")

// scanValues visits a range as it was when the scan began, so visit may write
// to the batch that it reads. The arguments of visit are valid until it returns.
func scanValues(reader pebble.Reader, keys keyRange, visit func(k key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: keys.start, UpperBound: keys.end})
	if err != nil {
		return fmt.Errorf("scan from key %x: %w", []byte(keys.start), err)
	}
	for valid := iterator.First(); valid && err == nil; {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
		valid = err == nil && iterator.Next()
	}
	// Close returns the error that ended an incomplete iteration.
	if closeErr := iterator.Close(); closeErr != nil {
		return fmt.Errorf("scan from key %x: %w", []byte(keys.start), closeErr)
	}
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}

// scanRecords is scanValues for records, which visit may retain.
func scanRecords[T any, P recordPointer[T]](
	reader pebble.Reader, keys keyRange, visit func(k key, value P) error,
) error {
	return scanValues(reader, keys, func(k key, value []byte) error {
		decoded, err := decodeRecord[T, P](k, value)
		if err != nil {
			return err
		}
		return visit(k, decoded)
	})
}

// deleteRange writes point tombstones: a range tombstone would slow every read
// of the memtable that all shards share.
func deleteRange(batch *pebble.Batch, keys keyRange) error {
	return scanValues(batch, keys, func(k key, _ []byte) error { return batch.Delete(k, nil) })
}

// cache is a map that forgets what has not been used for a while. It keeps
// between capacity and twice that many entries.
type cache[Key comparable, Value any] struct {
	capacity          int
	current, previous map[Key]Value
}

func (c *cache[Key, Value]) get(k Key) (Value, bool) {
	value, found := c.current[k]
	if !found {
		if value, found = c.previous[k]; found {
			c.set(k, value)
		}
	}
	return value, found
}

func (c *cache[Key, Value]) set(k Key, value Value) {
	if c.current == nil || len(c.current) >= c.capacity {
		c.previous, c.current = c.current, c.previous
		if clear(c.current); c.current == nil {
			c.current = make(map[Key]Value)
		}
	}
	c.current[k] = value
}

func (c *cache[Key, Value]) remove(k Key) {
	delete(c.current, k)
	delete(c.previous, k)
}

func (c *cache[Key, Value]) removeAll() {
	c.current, c.previous = nil, nil
}
