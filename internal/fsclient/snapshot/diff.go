package snapshot

import (
	"cmp"
	"context"
	"io/fs"

	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// Change is one difference between two snapshots.
type Change struct {
	// Kind is "added", "removed" or "modified".
	Kind string `json:"kind"`
	// Path is relative to the snapshots' directory.
	Path string `json:"path"`
}

// CompareTrees reports the differences at and below relativePath, depth first and in name order.
// It fails at a directory whose stored permissions do not let caller list it.
func (s *Store) CompareTrees(
	ctx context.Context, caller *namespacepb.Caller, relativePath *treeclient.Path, older, newer *snapshotpb.Entry,
	report func(Change) error,
) error {
	if kind := classifyChange(older, newer); kind != "" {
		if err := report(Change{Kind: kind, Path: relativePath.String()}); err != nil {
			return err
		}
	}
	if err := cmp.Or(checkListable(caller, older), checkListable(caller, newer)); err != nil {
		return &fs.PathError{Op: "compare", Path: relativePath.String(), Err: err}
	}
	return relativePath.Descend(func() error {
		return snapshottree.CompareDirectories(ctx, s.ReadNode, s.ReadNode, older, newer,
			func(oldChild, newChild *snapshotpb.Entry) error {
				childPath := relativePath.JoinName(string(cmp.Or(oldChild, newChild).Name))
				return s.CompareTrees(ctx, caller, childPath, oldChild, newChild, report)
			})
	})
}

func checkListable(caller *namespacepb.Caller, entry *snapshotpb.Entry) error {
	if !entry.IsDirectory() {
		return nil
	}
	return entry.CheckReadable(caller)
}

// classifyChange returns "" for directories that differ only in their entries and mtimes.
func classifyChange(older, newer *snapshotpb.Entry) string {
	switch {
	case older == nil:
		return "added"
	case newer == nil:
		return "removed"
	case older.IsDirectory():
		older = older.CloneVT()
		older.Contents, older.MtimeNs = newer.Contents, newer.MtimeNs
	}
	if older.EqualVT(newer) {
		return ""
	}
	return "modified"
}
