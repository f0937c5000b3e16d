package statestore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// ErrAbandoned is what a file system returns to end the database's retries.
var ErrAbandoned = errors.New("the operation was abandoned")

// fail records the first error after which the database must not be used.
func (store *Store) fail(err error) {
	store.failOnce.Do(func() {
		store.failure = err
		close(store.failed)
		if store.reportFailure != nil {
			store.reportFailure(err)
		}
	})
}

// Err returns the failure of the database, or nil.
func (store *Store) Err() error {
	select {
	case <-store.failed:
		return store.failure
	default:
		return nil
	}
}

// newEventListener replaces two defaults of Pebble: it panics on a damaged table,
// and repeats a failed flush without end.
func (store *Store) newEventListener(logger *slog.Logger) *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			store.fail(fserr.New(fserr.Corrupt, "table %s is damaged: %v", info.Path, info.Details))
		},
		BackgroundError: func(err error) {
			logger.Error("a background operation of the database failed", "error", err.Error())
			for _, permanent := range []error{syscall.EIO, syscall.EROFS, syscall.EUCLEAN, ErrAbandoned} {
				if errors.Is(err, permanent) {
					store.fail(err)
				}
			}
		},
	}
}

// runUntilFatal returns the result of operation, or a fatal error of Pebble, after which
// operation may never return. Other failures let it finish, so that its files can be closed.
func (store *Store) runUntilFatal(operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-store.fatal:
		return store.failure
	}
}

// classifyOpenError gives damage the kind Corrupt. Pebble does not mark a missing or
// truncated table as corruption, and has only a text for the latter.
func classifyOpenError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) ||
		strings.Contains(err.Error(), "object size mismatch") {
		return fserr.New(fserr.Corrupt, "%v", err)
	}
	return err
}

type pebbleLogger struct {
	logger *slog.Logger
	store  *Store
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble: " + fmt.Sprintf(format, arguments...))
}

// Fatalf follows a failed write of the manifest, among others. It must not return.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.store.fail(errors.New("pebble: " + fmt.Sprintf(format, arguments...)))
	l.store.fatal <- struct{}{}
	select {}
}
