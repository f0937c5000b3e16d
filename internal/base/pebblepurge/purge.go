// Package pebblepurge removes deleted keys and values from all files of a Pebble database.
package pebblepurge

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	purgePollInterval = 50 * time.Millisecond
	// purgeStepTableCount bounds the additional disk space of a purge.
	purgeStepTableCount = 16
	// rewriteBoundBytes is the length to which the bounds of a table are cut when they are written again.
	// No state machine has a name in that part of a key, and it is less than half of a block's hash.
	rewriteBoundBytes = 14

	// MaxManifestBytes must be the database's MaxManifestFileSize, because Purge has to fill the manifest.
	// A larger database still waits for as many edits as there are tables.
	MaxManifestBytes = 4 << 10
)

// unusedKey sorts after all keys of a database.
var unusedKey = bytes.Repeat([]byte{0xff}, 5)

// Database is an open database without range keys.
type Database struct {
	DB        *pebble.DB
	FS        vfs.FS
	Directory string
	// Flush is DB.Flush, but returns an error where that would block on a failed disk.
	Flush func() error
}

// Purge removes, from all files of the database, the keys and values that were deleted or overwritten before the
// call. It waits for older snapshots and iterators, and rewrites most tables.
func (d Database) Purge(ctx context.Context) error {
	steps := []func(context.Context) error{
		d.waitForOlderSnapshots, d.compactToLastLevel, d.rewriteLastLevel, d.replaceManifests,
		d.waitForObsoleteTables,
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func waitUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if !ctxtime.Sleep(ctx, purgePollInterval) {
			return context.Cause(ctx)
		}
	}
}

func (d Database) waitForOlderSnapshots(ctx context.Context) error {
	batch := d.DB.NewBatch()
	defer batch.Close()
	if err := batch.Delete(unusedKey, nil); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return waitUntil(ctx, func() (bool, error) {
		snapshots := d.DB.Metrics().Snapshots
		return snapshots.Count == 0 || snapshots.EarliestSeqNum > batch.SeqNum(), nil
	})
}

func (d Database) listLastLevel() ([]pebble.SSTableInfo, error) {
	levels, err := d.DB.SSTables()
	if err != nil {
		return nil, err
	}
	return levels[len(levels)-1], nil
}

func (d Database) compactToLastLevel(ctx context.Context) error {
	if err := d.Flush(); err != nil {
		return err
	}
	tables, err := d.listLastLevel()
	start := []byte{0}
	for index := purgeStepTableCount; index < len(tables) && err == nil; index += purgeStepTableCount {
		end := tables[index].Smallest.UserKey
		err, start = d.DB.Compact(ctx, start, end, false), end
	}
	if err != nil {
		return err
	}
	return d.DB.Compact(ctx, start, unusedKey, false)
}

// rewriteLastLevel rewrites the tables that may have tombstones, because they were moved or ingested into the last
// level. Only a compaction into that level, which drops them, sets all sequence numbers to 0.
//
// Pebble compacts such a table only with an overlapping one. Deleting range keys, of which there are none, makes one.
func (d Database) rewriteLastLevel(ctx context.Context) error {
	tables, err := d.listLastLevel()
	if err != nil {
		return err
	}
	var end []byte
	for _, table := range tables {
		if table.LargestSeqNum == 0 && !table.Virtual || bytes.Compare(table.Largest.UserKey, end) < 0 {
			continue
		}
		start := cutBound(table.Smallest.UserKey)
		end = append(cutBound(table.Largest.UserKey), bytes.Repeat([]byte{0xff}, rewriteBoundBytes)...)
		if err := d.DB.RangeKeyDelete(start, end, pebble.NoSync); err != nil {
			return err
		}
		if err := d.DB.Compact(ctx, start, end, false); err != nil {
			return err
		}
	}
	return nil
}

func cutBound(key []byte) []byte { return slices.Clone(key[:min(len(key), rewriteBoundBytes)]) }

func (d Database) listFiles(isSelected func(name string) bool) ([]string, error) {
	names, err := d.FS.List(d.Directory)
	return slices.DeleteFunc(names, func(name string) bool { return !isSelected(name) }), err
}

// replaceManifests removes the first and last keys of former tables. Pebble starts a new manifest when the
// current one has about as many edits as there are tables, and each flush is an edit.
func (d Database) replaceManifests(ctx context.Context) error {
	former, err := d.listFiles(func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") })
	for err == nil && len(former) > 0 {
		if err = d.DB.Delete(unusedKey, pebble.NoSync); err == nil {
			err = d.Flush()
		}
		if err == nil {
			former, err = d.listFiles(func(name string) bool { return slices.Contains(former, name) })
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return err
}

// waitForObsoleteTables waits until the files of replaced tables, which an iterator may still read, are deleted.
func (d Database) waitForObsoleteTables(ctx context.Context) error {
	remaining, err := d.listFiles(func(name string) bool { return strings.HasSuffix(name, ".sst") })
	if err != nil {
		return err
	}
	return waitUntil(ctx, func() (bool, error) {
		levels, err := d.DB.SSTables()
		if err != nil {
			return false, err
		}
		isObsolete := make(map[string]bool)
		for _, name := range remaining {
			isObsolete[name] = true
		}
		for _, table := range slices.Concat(levels...) {
			delete(isObsolete, table.BackingSSTNum.String()+".sst")
		}
		remaining, err = d.listFiles(func(name string) bool { return isObsolete[name] })
		return len(remaining) == 0, err
	})
}
