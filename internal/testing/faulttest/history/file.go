package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// formatVersion is in the first line of a history file. Each further line is an Operation
// as JSON; a later line replaces an earlier one with the same sequence.
const formatVersion = 1

type header struct {
	Version int `json:"version"`
}

// Writer appends to a history file without buffering, so the file is complete up to the
// moment at which the process is killed. It is safe for concurrent use.
type Writer struct {
	origin       time.Time
	lastSequence atomic.Uint64

	mu struct {
		sync.Mutex
		file *os.File
		err  error
	}
}

// NewWriter creates the history file at path.
func NewWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{origin: time.Now()}
	w.mu.file = file
	w.writeLine(header{formatVersion})
	return w, nil
}

// Now returns the time for Operation.Start and Operation.End. Steps of the wall clock
// after NewWriter do not affect it.
func (w *Writer) Now() int64 {
	return w.origin.UnixNano() + int64(time.Since(w.origin))
}

// Begin starts an operation. A mutation is in the file before it can take effect.
func (w *Writer) Begin(operation *Operation) {
	operation.Sequence, operation.Start = w.lastSequence.Add(1), w.Now()
	if operation.Kind.isMutation() {
		w.writeLine(operation)
	}
}

// Finish records the result of an operation. It sets End unless the caller has.
func (w *Writer) Finish(operation *Operation) {
	operation.End = cmp.Or(operation.End, w.Now())
	w.writeLine(operation)
}

func (w *Writer) writeLine(value any) {
	line, err := json.Marshal(value)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.mu.file.Write(append(line, '\n'))
	}
	w.mu.err = cmp.Or(w.mu.err, err)
}

// Close returns the first error of any write.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.mu.err, w.mu.file.Close())
}

// Load returns the operations of all the history files.
func Load(paths ...string) ([]*Operation, error) {
	var all []*Operation
	for index, path := range paths {
		operations, err := loadFile(path)
		if err != nil {
			return nil, fmt.Errorf("load history %s: %w", path, err)
		}
		for _, operation := range operations {
			operation.fileIndex = index
		}
		all = append(all, operations...)
	}
	return all, nil
}

func loadFile(path string) ([]*Operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(bufio.NewReaderSize(file, 1<<20))
	var first header
	if err := decoder.Decode(&first); err != nil {
		return nil, err
	}
	if first.Version != formatVersion {
		return nil, fmt.Errorf("version=%d, expected %d", first.Version, formatVersion)
	}
	var operations []*Operation
	pending := map[uint64]*Operation{}
	for {
		operation := new(Operation)
		err := decoder.Decode(operation)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // A kill may cut the last line.
			return operations, nil
		}
		if err != nil {
			return nil, err
		}
		if begun, found := pending[operation.Sequence]; found {
			*begun = *operation
			delete(pending, operation.Sequence)
			continue
		}
		if operation.End == 0 {
			pending[operation.Sequence] = operation
		}
		operations = append(operations, operation)
	}
}
