// Package mirror copies snapshots to an off-site target, and verifies, restores and deletes them there.
//
// S2: every block below a recorded root is at the target. A push records a root after its blocks, and
// omits only blocks that it has found at the target. Pruning deletes roots before blocks, and never runs
// beside a push.
package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

const (
	rootPrefix = "root-"
	// confirmationPrefix and a root's ID name an empty record, which is written after that root and
	// deleted before it. It distinguishes a lost root from one that was never recorded.
	confirmationPrefix = "confirmed-"
	// transferParallelism is the number of concurrent requests to a target.
	transferParallelism = 32
)

// Target is the part of target.Target that this package uses.
type Target interface {
	PutBlock(ctx context.Context, hash block.Hash, data []byte) error
	GetBlock(ctx context.Context, hash block.Hash) ([]byte, error)
	HasBlock(ctx context.Context, hash block.Hash) (bool, error)
	ListBlocks(ctx context.Context) iter.Seq2[block.Hash, error]
	DeleteBlock(ctx context.Context, hash block.Hash) error
	DeleteTemporaryFiles(ctx context.Context) error
	PutRecord(ctx context.Context, name string, data []byte) error
	GetRecord(ctx context.Context, name string) ([]byte, error)
	ListRecords(ctx context.Context) ([]string, error)
	DeleteRecord(ctx context.Context, name string) error
	GetDeletionDeadline() time.Time
	GetRequestLifetime() time.Duration
}

// Root is a snapshot at a target.
type Root struct {
	// ID is the name of its record. IDs sort by the time of the snapshot.
	ID string
	// MirrorRoot is nil if Err is set. Its label is that of the newest root of its series.
	*snapshotpb.MirrorRoot
	// Err is the reason for which the record cannot be read.
	Err error

	isConfirmed bool
}

// seriesLabel has the fields of a MirrorRoot that describe its directory.
type seriesLabel struct {
	path                          string
	isSuperseded, isDeletedAtPath bool
}

func (r Root) getLabel() seriesLabel {
	return seriesLabel{string(r.Path), r.IsSuperseded, r.IsDeletedAtPath}
}

func (r Root) setLabel(label seriesLabel) {
	r.Path, r.IsSuperseded, r.IsDeletedAtPath = []byte(label.path), label.isSuperseded, label.isDeletedAtPath
}

func makeRootID(series uint64, snapshot *snapshotpb.Snapshot) string {
	return fmt.Sprintf("%s%016x-%x", rootPrefix, snapshot.TimeNs, series)
}

// GetFormerDirectory returns the inode number that a root had before detachLostRoots, or 0 if it has kept its series.
func (r Root) GetFormerDirectory() (directory uint64) {
	var timeNs uint64
	if _, err := fmt.Sscanf(r.ID, rootPrefix+"%x-%x", &timeNs, &directory); err != nil || r.Series < timeNs {
		return 0
	}
	return directory
}

func compareRoots(a, b Root) int { return cmp.Compare(a.ID, b.ID) }

// GetTime returns the instant of the snapshot.
func (r Root) GetTime() time.Time { return time.Unix(0, r.GetSnapshot().GetTimeNs()) }

func listRecords(ctx context.Context, target Target, prefix string) ([]string, error) {
	names, err := target.ListRecords(ctx)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

// ListRoots returns the snapshots at target, oldest first.
func ListRoots(ctx context.Context, target Target) ([]Root, error) {
	records, err := target.ListRecords(ctx)
	if err != nil {
		return nil, err
	}
	confirmations := make(map[string]bool)
	for _, record := range records {
		if id, isConfirmation := strings.CutPrefix(record, confirmationPrefix); strings.HasPrefix(id, rootPrefix) {
			confirmations[id] = confirmations[id] || isConfirmation
		}
	}
	names := slices.Sorted(maps.Keys(confirmations))
	roots := make([]Root, len(names))
	var reads errgroup.Group
	reads.SetLimit(transferParallelism)
	for index, name := range names {
		reads.Go(func() error {
			roots[index] = readRoot(ctx, target, name)
			roots[index].isConfirmed = confirmations[name]
			return ctx.Err()
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	roots = slices.DeleteFunc(roots, func(root Root) bool { return errors.Is(root.Err, fs.ErrNotExist) })
	newestRoots := make(map[string]Root)
	for _, root := range slices.Backward(roots) {
		if root.Err == nil {
			series := fmt.Sprint(root.ClusterId, "/", root.Series)
			newestRoots[series] = cmp.Or(newestRoots[series], root)
			root.setLabel(newestRoots[series].getLabel())
		}
	}
	return roots, nil
}

func readRoot(ctx context.Context, target Target, id string) Root {
	record := new(snapshotpb.MirrorRoot)
	encoded, err := target.GetRecord(ctx, id)
	if errors.Is(err, fs.ErrNotExist) {
		// The error remains ErrNotExist only if a concurrent deletion has removed both records.
		if _, err = target.GetRecord(ctx, confirmationPrefix+id); err == nil {
			err = damageError{errors.New("the target has lost it")}
		}
	}
	if err == nil {
		err = record.UnmarshalVT(encoded)
	}
	if err == nil && !record.Snapshot.GetRoot().IsDirectory() {
		err = damageError{errors.New("it has no root directory")}
	}
	if err != nil {
		return Root{ID: id, Err: fmt.Errorf("the target's record %s cannot be read: %w", id, err)}
	}
	return Root{ID: id, MirrorRoot: record}
}

// Selector selects roots. An empty field matches all.
type Selector struct {
	Path string
	// Name is the name of a snapshot or the ID of a root.
	Name string
}

// selectRoots returns at least one root. Without a name, the result includes the unreadable roots, which may match.
func (s Selector) selectRoots(roots []Root) ([]Root, error) {
	var selected []Root
	var readErr error
	for _, root := range roots {
		readErr = cmp.Or(readErr, root.Err)
		hasName := s.Name == "" || s.Name == root.ID || s.Name == root.GetSnapshot().GetName()
		if hasName && (s.Path == "" || root.Err != nil || string(root.Path) == path.Join("/", s.Path)) {
			selected = append(selected, root)
		}
	}
	if len(selected) > 0 {
		return selected, nil
	}
	description := "the target has no snapshot"
	if s.Name != "" {
		description += fmt.Sprintf(" %q", s.Name)
	}
	if s.Path != "" {
		description += fmt.Sprintf(" of %q", s.Path)
	}
	return nil, errors.Join(errors.New(description), readErr)
}

// listNewestRoots returns the newest of roots for each path of each cluster, and for each superseded series.
func listNewestRoots(roots []Root) (newestRoots []Root) {
	for _, root := range slices.Backward(roots) {
		if root.Err == nil && !slices.ContainsFunc(newestRoots, func(other Root) bool {
			return other.ClusterId == root.ClusterId && bytes.Equal(other.Path, root.Path) &&
				(other.Series == root.Series || !other.IsSuperseded && !root.IsSuperseded)
		}) {
			newestRoots = append(newestRoots, root)
		}
	}
	return newestRoots
}

// checkSingleSource returns an error if roots are snapshots of several paths or clusters.
func checkSingleSource(roots []Root) error {
	if newestRoots := listNewestRoots(roots); len(newestRoots) > 1 {
		return fmt.Errorf("the target has such snapshots of several directories or clusters; select a directory "+
			"with --path, or give an ID to --snapshot. The newest of each are:%s", formatRoots(newestRoots))
	}
	return nil
}

// formatRoots starts a line for each of roots.
func formatRoots(roots []Root) string {
	var lines strings.Builder
	for _, root := range roots {
		fmt.Fprintf(&lines, "\n  %s: %q of %q in cluster %s, as of %s", root.ID, root.GetSnapshot().GetName(),
			root.GetPath(), root.GetClusterId(), root.GetTime().Format(time.RFC3339))
	}
	return lines.String()
}

// damageError is the target's answer that an object is absent or wrong. A failed read proves neither.
type damageError struct{ error }

func isDamage(err error) bool {
	_, isMarked := errors.AsType[damageError](err)
	return isMarked || errors.Is(err, target.ErrDamaged)
}

// isUnreadable reports whether err is damage that an outage can also explain.
func isUnreadable(err error) bool { return errors.Is(err, target.ErrUnreadable) }

// targetReader implements snapshottree.Reader.
type targetReader struct{ target Target }

func (r targetReader) ReadBlock(ctx context.Context, reference *snapshotpb.BlockReference) ([]byte, error) {
	hash, err := block.HashFromBytes(reference.Hash)
	if err != nil {
		return nil, err
	}
	data, err := r.target.GetBlock(ctx, hash)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// Callers of a restore would take a wrapped ENOENT for a path of the cluster.
		return nil, damageError{fmt.Errorf("the target is incomplete: it lacks block %s", hash)}
	case err == nil && len(data) != int(reference.Length):
		return nil, damageError{
			fmt.Errorf("block %s has %d bytes at the target, expected %d", hash, len(data), reference.Length),
		}
	}
	return data, err
}

// NewNodeReader reads the tree blocks at target.
func NewNodeReader(target Target) snapshottree.NodeReader {
	return snapshottree.NewNodeReader(targetReader{target})
}
