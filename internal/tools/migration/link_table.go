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
	// running maps a key to a channel that is closed when its copy ends.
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

func (t *linkTable) ensureOpen() error {
	if t.openOnce.Do(t.openDatabase); t.openErr != nil {
		return fmt.Errorf("create the table of hard links: %w", t.openErr)
	}
	return nil
}

func (t *linkTable) setMark(key string) error {
	if err := t.ensureOpen(); err != nil {
		return err
	}
	return t.database.Set([]byte(key), nil, pebble.NoSync)
}

func (t *linkTable) hasMark(key string) (bool, error) {
	if err := t.ensureOpen(); err != nil {
		return false, err
	}
	_, closer, err := t.database.Get([]byte(key))
	if err == nil {
		return true, closer.Close()
	} else if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	return false, err
}

// findOrCopy returns the copy of source. It calls copyFile unless such a call has succeeded.
func (t *linkTable) findOrCopy(
	ctx context.Context, source string, copyFile func() (firstCopy, error),
) (_ firstCopy, isNew bool, _ error) {
	if err := t.ensureOpen(); err != nil {
		return firstCopy{}, false, err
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
	key := []byte(source)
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
