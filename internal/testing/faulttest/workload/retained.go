package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// retainedStepPause bounds the pause between the steps of ClassRetained.
const retainedStepPause = 400 * time.Millisecond

// Restorer is the part of client.Client that ClassRetained uses.
type Restorer interface {
	Restore(ctx context.Context, path string, options client.RestoreOptions) (client.CopyResult, error)
}

// stepRetainedFiles overwrites or deletes a new file, and restores the lost content of an earlier one.
func (w *worker) stepRetainedFiles() {
	w.object.ID = rand.Uint64()
	file := savedFile{object: w.object, value: newValue(smallFileSize)}
	if !w.createAndSaveFile(file.value, 0) {
		return
	}
	file.time = w.history.Now()
	replaceContent := w.deleteFile
	if rand.IntN(2) == 0 {
		replaceContent = func() bool { return w.rewriteFile(newValue(smallFileSize)) }
	}
	// With this backlog, the mean age of a file at its restore is half the retention.
	backlog := len(w.options.Mounts) * int(w.options.Retention/retainedStepPause)
	if replaceContent() && w.retained.add(file) > backlog {
		if earlier, found := w.retained.take(); found {
			w.restoreFile(earlier)
		}
	}
}

// restoreFile restores the earlier content of source as a new object, and reads it. A revision that
// is missing within the retention is recorded as ENODATA, which no fault explains.
func (w *worker) restoreFile(source savedFile) {
	isExpired := func() bool { return time.Duration(w.history.Now()-source.time) >= w.options.Retention }
	if isExpired() {
		return
	}
	w.object = source.object
	sourcePath := "/" + w.getPath(0)
	w.object.ID = rand.Uint64()
	isRestored := w.record(history.Operation{Kind: history.Write, Value: source.value}, func(*history.Operation) error {
		options := client.RestoreOptions{Destination: "/" + w.getPath(0)}
		_, err := w.options.Client.Restore(context.WithoutCancel(w.ctx), sourcePath, options)
		isMissing := errors.Is(err, client.ErrNoRevision) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESTALE)
		switch {
		case isMissing && isExpired():
			return unix.ENOENT
		case isMissing:
			return unix.ENODATA
		case errors.Is(err, client.ErrUnavailable):
			return unix.EIO // A mount reports the same timeout as EIO.
		}
		return err
	}, unix.ENOENT)
	if isRestored {
		w.readVersion(func() {})
	}
}
