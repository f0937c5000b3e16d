package workload

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

const (
	maxLogSize = 1 << 20
	// lockAttemptCount bounds the wait for a lock whose holder may be dead.
	lockAttemptCount = 10
)

func (w *worker) prepareEmptyFile() error {
	return w.withOpenFile(w.getPath(0), unix.O_RDONLY|unix.O_CREAT, func(int) error { return nil })
}

// readRecords returns the 64-bit records of a file.
func (w *worker) readRecords(descriptor int) ([]uint64, error) {
	data := make([]byte, maxLogSize)
	length, err := w.readAt(descriptor, data, 0)
	if err != nil {
		return nil, err
	}
	if length%valueSize != 0 {
		return nil, newCorruption("the file has %d bytes, which is not a whole number of records", length)
	}
	records := make([]uint64, length/valueSize)
	_, err = binary.Decode(data, binary.LittleEndian, records)
	return records, err
}

func (w *worker) writeRecord(descriptor int, record uint64) error {
	return w.writeAt(descriptor, binary.LittleEndian.AppendUint64(nil, record), 0)
}

// stepLog appends. Only the audit reads a log, because a reader on a writer's mount may
// see unsaved records.
func (w *worker) stepLog() {
	w.record(history.Operation{Kind: history.Append, Value: rand.Uint64()}, func(operation *history.Operation) error {
		return w.withOpenFile(w.getPath(0), unix.O_WRONLY|unix.O_APPEND, func(descriptor int) error {
			return w.writeRecord(descriptor, operation.Value)
		})
	})
}

func (w *worker) readLog() {
	w.record(history.Operation{Kind: history.Read}, func(operation *history.Operation) error {
		return w.withOpenFile(w.getPath(0), unix.O_RDONLY, func(descriptor int) (err error) {
			operation.Values, err = w.readRecords(descriptor)
			return err
		})
	})
}

func (w *worker) readCount(descriptor int) (uint64, error) {
	records, err := w.readRecords(descriptor)
	if err != nil || len(records) == 0 {
		return 0, err
	}
	if len(records) > 1 {
		return 0, newCorruption("the counter has %d records", len(records))
	}
	return records[0], nil
}

func (w *worker) readCounter() {
	w.record(history.Operation{Kind: history.Read}, func(operation *history.Operation) error {
		return w.withOpenFile(w.getPath(0), unix.O_RDONLY, func(descriptor int) (err error) {
			operation.Value, err = w.readCount(descriptor)
			return err
		})
	})
}

// incrementCounter opens the file before it takes the lock, so the lock has to refresh it.
func (w *worker) incrementCounter() {
	w.recordFailure(w.withOpenFile(w.getPath(0), unix.O_RDWR, func(descriptor int) error {
		lock := func(operation int) error {
			return w.timeCall(func() error { return unix.Flock(descriptor, operation) })
		}
		err := lock(unix.LOCK_EX | unix.LOCK_NB)
		for attempt := 1; attempt < lockAttemptCount && errors.Is(err, unix.EAGAIN) &&
			w.pause(2*time.Millisecond); attempt++ {
			err = lock(unix.LOCK_EX | unix.LOCK_NB)
		}
		if err != nil {
			return ignoreErrno(err, unix.EAGAIN)
		}
		count, err := w.readCount(descriptor)
		if err != nil {
			return err
		}
		w.record(history.Operation{Kind: history.Increment, Value: count}, func(*history.Operation) error {
			if err := w.writeRecord(descriptor, count+1); err != nil {
				return err
			}
			return lock(unix.LOCK_UN)
		})
		return nil
	}))
}
