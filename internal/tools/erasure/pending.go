package erasure

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The removal of a holder, or the expiry of history, can remove the only record of a file's blocks. An erasure that
// lists holders therefore leaves a pending file, from which a later one learns them.

const pendingSuffix = ".pending.json"

// WritePending stores what the erasure has found in directory, and returns the file's path.
func (e *Erasure) WritePending(directory string) (string, error) {
	path := filepath.Join(directory, e.Receipt.GetBaseName()+pendingSuffix)
	if err := e.Receipt.writeFile(path); err != nil {
		return "", err
	}
	e.pendingPaths = slices.DeleteFunc(e.pendingPaths, func(adopted string) bool { return adopted == path })
	return path, e.removePending()
}

// AdoptPending adds the blocks of the pending files in directory whose paths are all part of this erasure.
func (e *Erasure) AdoptPending(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), receiptPrefix) || !strings.HasSuffix(entry.Name(), pendingSuffix) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		pending, err := ReadReceipt(path)
		if err != nil {
			return err
		}
		isForeign := func(raw []byte) bool { return !containsPath(e.Receipt.RawPaths, raw) }
		if pending.ClusterID != e.Receipt.ClusterID || slices.ContainsFunc(pending.RawPaths, isForeign) {
			continue
		}
		hashes, err := pending.decodeHashes()
		if err != nil {
			return err
		}
		for hash := range hashes {
			e.hashes[hash] = true
		}
		for _, raw := range pending.RawPaths {
			if !containsPath(pending.UnmatchedPaths, raw) {
				e.recordMatch(string(raw))
			}
		}
		e.pendingPaths = append(e.pendingPaths, path)
	}
	return nil
}

// removePending runs once another file has the contents of the adopted ones.
func (e *Erasure) removePending() (err error) {
	for _, path := range e.pendingPaths {
		err = errors.Join(err, os.Remove(path))
	}
	e.pendingPaths = nil
	return err
}

func containsPath(paths [][]byte, path []byte) bool {
	return slices.ContainsFunc(paths, func(other []byte) bool { return bytes.Equal(other, path) })
}
