package workload

import (
	"fmt"
	"math/rand/v2"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// treeDirectory is where a walk found one directory of a tree. A directory keeps its
// index as its name, so the end of a path identifies it and its parent.
type treeDirectory struct {
	index, parent int
	path          string
}

// prepareTree builds a temporary tree, from directories of several shards, and publishes it
// unless another worker has.
func (w *worker) prepareTree() error {
	if _, err := w.stat(w.getPath(0)); err == nil {
		return nil
	}
	staging := w.getTemporaryPath()
	if err := w.makeDirectory(staging); err != nil {
		return err
	}
	for index := range history.TreeSize {
		path := w.getTemporaryPath()
		if err := w.makeDirectory(path); err != nil {
			return err
		}
		if err := w.rename(path, fmt.Sprint(staging, "/", index), 0); err != nil {
			return err
		}
	}
	return ignoreErrno(w.rename(staging, w.getPath(0), unix.RENAME_NOREPLACE), unix.EEXIST)
}

// walkTree records a listing of each directory that it reaches, and returns them, the root first.
func (w *worker) walkTree() []treeDirectory {
	found := []treeDirectory{{index: history.TreeRoot, path: w.getPath(0)}}
	// Concurrent moves can show a directory many times.
	for next := 0; next < min(len(found), 2*history.TreeSize); next++ {
		parent := found[next]
		var refusals []unix.Errno
		if next > 0 && !w.isAudit {
			refusals = append(refusals, unix.ENOENT) // The directory has moved since its parent was listed.
		}
		w.record(history.Operation{Kind: history.List, Index: parent.index}, func(operation *history.Operation) error {
			inodes, err := w.listInodes(parent.path, history.TreeSize)
			for index, inode := range inodes {
				if inode != 0 {
					operation.Value |= 1 << index
					found = append(found, treeDirectory{index, parent.index, fmt.Sprint(parent.path, "/", index)})
				}
			}
			return err
		}, refusals...)
	}
	return found
}

func (w *worker) auditTree() {
	w.walkTree()
}

func (w *worker) stepTree() {
	found := w.walkTree()
	if len(found) == 1 {
		return
	}
	moved, target := found[1+rand.IntN(len(found)-1)], found[rand.IntN(len(found))]
	if target.index != moved.parent {
		move := history.Operation{
			Kind: history.Move, Index: moved.index, Value: uint64(moved.parent), Target: target.index,
		}
		w.record(move, func(*history.Operation) error {
			return w.rename(moved.path, fmt.Sprint(target.path, "/", moved.index), 0)
		}, unix.ENOENT, unix.EINVAL)
	}
	// The paths of the walk are now in every cache, and may be outdated.
	for _, directory := range found[1:] {
		w.record(history.Operation{Kind: history.Lookup, Index: directory.index, Value: uint64(directory.parent)},
			func(*history.Operation) error {
				_, err := w.stat(directory.path)
				return err
			}, unix.ENOENT)
	}
}
