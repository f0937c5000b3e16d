package migration

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// linkTable remembers the copy of each file that has several names. It is a temporary database, because a
// tree can have more of them than fit in memory. The zero value is empty.
type linkTable struct {
	openOnce  sync.Once
	directory string
	database  *pebble.DB
	openErr   error
	// running maps the fileID of a source to a channel that is closed when its copy ends.
	running sync.Map
}

// firstCopy is the inode that the further names must refer to.
type firstCopy struct {
	inode  uint64
	target string
}

func (t *linkTable) openDatabase() {
	if t.directory, t.openErr = os.MkdirTemp("", "vulcan-links-"); t.openErr == nil {
		t.database, t.openErr = pebble.Open(t.directory, &pebble.Options{DisableWAL: true, Logger: quietLogger{}})
	}
}

type quietLogger struct{}

func (quietLogger) Infof(string, ...any)                   {}
func (quietLogger) Errorf(string, ...any)                  {}
func (quietLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

// findOrCopy returns the copy of source. It calls copyFile unless such a call has succeeded.
func (t *linkTable) findOrCopy(
	ctx context.Context, source fileID, copyFile func() (firstCopy, error),
) (_ firstCopy, isNew bool, _ error) {
	if t.openOnce.Do(t.openDatabase); t.openErr != nil {
		return firstCopy{}, false, fmt.Errorf("create the table of hard links: %w", t.openErr)
	}
	done := make(chan struct{})
	for {
		other, isBusy := t.running.LoadOrStore(source, done)
		if !isBusy {
			break
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return firstCopy{}, false, context.Cause(ctx)
		}
	}
	defer close(done)
	defer t.running.Delete(source)
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, source.device), source.inode)
	switch value, closer, err := t.database.Get(key); {
	case err == nil:
		defer closer.Close()
		return firstCopy{binary.BigEndian.Uint64(value), string(value[8:])}, false, nil
	case !errors.Is(err, pebble.ErrNotFound):
		return firstCopy{}, false, err
	}
	first, err := copyFile()
	if err == nil {
		value := append(binary.BigEndian.AppendUint64(nil, first.inode), first.target...)
		err = t.database.Set(key, value, pebble.NoSync)
	}
	return first, true, err
}

func (t *linkTable) remove() {
	if t.database != nil {
		_ = t.database.Close() // Its contents are no longer needed.
	}
	_ = os.RemoveAll(t.directory) // A failure only leaves a temporary directory.
}
