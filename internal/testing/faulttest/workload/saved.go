package workload

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

const (
	// maxSavedFileCount bounds the files of one recorder that may still be read and deleted.
	maxSavedFileCount = 2000
	// maxDeletedFileCount is a few seconds' worth, so that the blocks of these files are in
	// every stage of garbage collection.
	maxDeletedFileCount = 100
	// maxHoldTime is the longest that a slow reader or writer keeps a file open. It spans many
	// garbage collection cycles of a test cluster.
	maxHoldTime = 6 * time.Second
	// createFlags open a new file.
	createFlags = unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL
)

type savedFile struct {
	object history.Object
	value  uint64
	// time is the mtime of a ClassTimed file, or an instant before a ClassRetained file lost value.
	time int64
}

// savedFiles passes files from one worker to another, on any mount.
type savedFiles struct {
	mutex sync.Mutex // guards files
	files []savedFile
}

func (s *savedFiles) add(file savedFile) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, file)
	return len(s.files)
}

// take removes a random file, so that only the caller uses it.
func (s *savedFiles) take() (file savedFile, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) == 0 {
		return savedFile{}, false
	}
	index, last := rand.IntN(len(s.files)), len(s.files)-1
	file, s.files[index] = s.files[index], s.files[last]
	s.files = s.files[:last]
	return file, true
}

// stepSavedFiles saves, reads and deletes files in the ways that race garbage collection.
func (w *worker) stepSavedFiles() {
	choice := rand.IntN(200)
	if choice < 70 {
		if choice == 0 { // a stalled upload of a whole block
			w.saveNewFile(newValue(blockSize+5000), rand.N(maxHoldTime))
		} else {
			w.saveNewFile(newValue(valueSize+rand.IntN(1<<(4+rand.IntN(15)))), 0)
		}
		return
	}
	file, found := w.saved.take()
	if !found {
		return
	}
	w.object = file.object
	switch {
	case choice == 70: // a reader that outlasts the file's name
		w.readVersion(func() {
			w.deleteFile()
			w.pause(rand.N(maxHoldTime))
		})
	case choice < 120: // a deletion, and an upload of blocks that a sweep may be about to delete
		w.deleteFile()
		if w.deleted.add(file) > maxDeletedFileCount {
			if earlier, found := w.deleted.take(); found {
				w.saveNewFile(earlier.value, 0)
			}
		}
	case choice < 128:
		w.moveContent(file, w.linkFile)
	case choice < 136:
		w.moveContent(file, w.copyFile)
	default:
		w.readVersion(func() {})
		w.saved.add(file)
	}
}

// moveContent makes a new file from source, without writing its bytes, and deletes source.
// The blocks then depend on a link count, or on references from another shard.
func (w *worker) moveContent(source savedFile, duplicate func(sourcePath string, value uint64) bool) {
	sourcePath := w.getPath(0)
	w.object.ID = rand.Uint64()
	if duplicate(sourcePath, source.value) {
		w.saved.add(savedFile{object: w.object, value: source.value})
		w.object = source.object
		w.deleteFile()
	}
}

func (w *worker) linkFile(sourcePath string, value uint64) bool {
	return w.record(history.Operation{Kind: history.Write, Value: value}, func(*history.Operation) error {
		return w.timeCall(func() error { return unix.Linkat(w.root, sourcePath, w.root, w.getPath(0), 0) })
	})
}

func (w *worker) copyFile(sourcePath string, value uint64) (isSaved bool) {
	w.recordFailure(w.withOpenFile(sourcePath, unix.O_RDONLY, func(source int) error {
		target, isCreated := w.createFile()
		if !isCreated {
			return nil
		}
		var err error
		isSaved = w.record(history.Operation{Kind: history.Write, Value: value}, func(*history.Operation) error {
			if err = w.copyContent(source, target, getSize(value)); errors.As(err, new(refusedWriteError)) {
				return err
			}
			return cmp.Or(err, w.close(target))
		})
		if refusal, isRefused := errors.AsType[refusedWriteError](err); isRefused {
			w.closeAfterRefusal(target, createFlags, generateContent(value)[:refusal.acceptedLength])
		}
		return nil
	}))
	return isSaved
}

// copyContent copies size bytes in one call. Only an error may shorten that call, and a second call reports it.
// If the second succeeds, the error can only have been a lack of space that has ended. The result is then a
// refusal too, which is a violation unless the cluster was full.
func (w *worker) copyContent(source, target, size int) error {
	return w.timeCall(func() error {
		copied := 0
		for range 2 {
			length, err := w.copyFileRange(source, nil, target, nil, size-copied, 0)
			if errors.Is(err, unix.ENOSPC) {
				break
			}
			if err == nil && (length == 0 || length > size-copied) {
				return newCorruption("copy_file_range returned %d at offset %d of %d bytes", length, copied, size)
			}
			if err != nil || length == size {
				return err
			}
			copied += length
		}
		return refusedWriteError{acceptedLength: copied}
	})
}

func (w *worker) createFile() (descriptor int, isCreated bool) {
	isCreated = w.record(history.Operation{Kind: history.Initialize, Value: history.ValueEmpty},
		func(*history.Operation) (err error) {
			descriptor, err = w.open(w.getPath(0), createFlags)
			return err
		})
	return descriptor, isCreated
}

func (w *worker) createAndSaveFile(value uint64, pause time.Duration) (isSaved bool) {
	descriptor, isCreated := w.createFile()
	return isCreated && w.saveVersion(descriptor, createFlags, value, pause)
}

func (w *worker) saveNewFile(value uint64, pause time.Duration) {
	w.object.ID = rand.Uint64()
	if !w.createAndSaveFile(value, pause) ||
		w.saved.add(savedFile{object: w.object, value: value}) <= maxSavedFileCount {
		return
	}
	if surplus, found := w.saved.take(); found {
		w.object = surplus.object
		w.deleteFile()
	}
}

func (w *worker) deleteFile() (isDeleted bool) {
	return w.record(history.Operation{Kind: history.Write, Value: history.ValueAbsent}, func(*history.Operation) error {
		return w.unlink(w.getPath(0), 0)
	})
}
