package workload

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

const directoriesPerObject = history.NameCount / history.NamesPerDirectory

var renameFlags = map[history.Kind]uint{
	history.Rename: 0, history.RenameNoReplace: unix.RENAME_NOREPLACE, history.Exchange: unix.RENAME_EXCHANGE,
}

func (w *worker) getNamePath(index int) string {
	return fmt.Sprintf("%s/%d", w.getPath(index/history.NamesPerDirectory), index%history.NamesPerDirectory)
}

func (w *worker) prepareNames() error {
	for directory := range directoriesPerObject {
		if err := ignoreErrno(w.makeDirectory(w.getPath(directory)), unix.EEXIST); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) stepNames() {
	index := rand.IntN(history.NameCount)
	switch choice := rand.IntN(20); {
	case choice < 3:
		w.createName(index)
	case choice < 5:
		w.removeName(index)
	case choice < 9:
		w.renameName(history.Rename, index)
	case choice < 11:
		w.renameName(history.RenameNoReplace, index)
	case choice < 12:
		w.renameName(history.Exchange, index)
	case choice < 15:
		w.listNames(index / history.NamesPerDirectory)
	default:
		// Lookups in quick succession can see a rename half done.
		for _, index := range rand.Perm(history.NameCount)[:4] {
			w.lookUpName(index)
		}
	}
}

func (w *worker) auditNames() {
	for directory := range directoriesPerObject {
		w.listNames(directory)
	}
	for index := range history.NameCount {
		w.lookUpName(index)
	}
}

func (w *worker) createName(index int) {
	w.record(history.Operation{Kind: history.Create, Index: index}, func(operation *history.Operation) error {
		if w.object.Class == history.ClassDirectories {
			return w.makeDirectory(w.getNamePath(index))
		}
		return w.withOpenFile(w.getNamePath(index), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, func(descriptor int) error {
			operation.End = w.history.Now()
			var status unix.Stat_t
			err := unix.Fstat(descriptor, &status)
			operation.Value = status.Ino
			return err
		})
	}, unix.EEXIST)
}

func (w *worker) removeName(index int) {
	flags := 0
	if w.object.Class == history.ClassDirectories {
		flags = unix.AT_REMOVEDIR
	}
	w.record(history.Operation{Kind: history.Remove, Index: index}, func(*history.Operation) error {
		return w.unlink(w.getNamePath(index), flags)
	}, unix.ENOENT)
}

func (w *worker) renameName(kind history.Kind, index int) {
	target := (index + 1 + rand.IntN(history.NameCount-1)) % history.NameCount
	w.record(history.Operation{Kind: kind, Index: index, Target: target}, func(*history.Operation) error {
		return w.rename(w.getNamePath(index), w.getNamePath(target), renameFlags[kind])
	}, unix.ENOENT, unix.EEXIST)
}

func (w *worker) lookUpName(index int) {
	w.record(history.Operation{Kind: history.Lookup, Index: index}, func(operation *history.Operation) error {
		status, err := w.stat(w.getNamePath(index))
		operation.Value = status.Ino
		return ignoreErrno(err, unix.ENOENT)
	})
}

func (w *worker) listNames(directory int) {
	w.record(history.Operation{Kind: history.List, Index: directory}, func(operation *history.Operation) (err error) {
		operation.Values, err = w.listInodes(w.getPath(directory), history.NamesPerDirectory)
		return err
	})
}

// listInodes returns the inode numbers of the names "0" to nameCount-1, or 0 where a name
// is absent. It makes one getdents call, because only one page of a listing is atomic.
func (w *worker) listInodes(path string, nameCount int) ([]uint64, error) {
	const lengthOffset, nameOffset = 16, 19 // in struct linux_dirent64
	records := make([]byte, 4096)
	err := w.withOpenFile(path, unix.O_RDONLY|unix.O_DIRECTORY, func(descriptor int) error {
		return w.timeCall(func() error {
			length, err := readPage(descriptor, records)
			records = records[:max(length, 0)]
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	inodes := make([]uint64, nameCount)
	for ; len(records) > 0; records = records[binary.NativeEndian.Uint16(records[lengthOffset:]):] {
		name, _, _ := bytes.Cut(records[nameOffset:], []byte{0})
		if string(name) == "." || string(name) == ".." {
			continue
		}
		index, err := strconv.Atoi(string(name))
		if err != nil || index < 0 || index >= nameCount || inodes[index] != 0 {
			return nil, newCorruption("the listing of %s has the repeated or unknown name %q", path, name)
		}
		inodes[index] = binary.NativeEndian.Uint64(records)
	}
	return inodes, nil
}

// readPage calls getdents with signals blocked. Linux ends the call early when a signal is
// pending, and the Go runtime signals its threads.
func readPage(descriptor int, records []byte) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, previous unix.Sigset_t
	for index := range all.Val {
		all.Val[index] = ^all.Val[index]
	}
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &all, &previous); err != nil {
		return 0, err
	}
	length, err := unix.Getdents(descriptor, records)
	return length, cmp.Or(err, unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
}
