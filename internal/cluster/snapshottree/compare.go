package snapshottree

import (
	"bytes"
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const walkParallelism = 32

// mergeCursors visits the items of two lists in pairs with equal keys, with nil for an absent item.
// It skips the nodes that both have at the same position.
func mergeCursors[T Item](ctx context.Context, older, newer *cursor[T], visit func(oldItem, newItem T) error) error {
	for {
		oldNext, hasOld := older.peekElement()
		newNext, hasNew := newer.peekElement()
		if hasOld && hasNew {
			// Only the element with the lower key takes part in this step.
			if order := bytes.Compare(oldNext.key, newNext.key); order < 0 {
				newNext, hasNew = element[T]{}, false
			} else if order > 0 {
				oldNext, hasOld = element[T]{}, false
			}
		}
		var err error
		switch {
		case !hasOld && !hasNew:
			return nil
		case oldNext.reference != nil && oldNext.reference.EqualVT(newNext.reference):
			older.skipElement()
			newer.skipElement()
		case oldNext.reference != nil && newNext.reference != nil:
			if err = older.expandNode(ctx, nil); err == nil {
				err = newer.expandNode(ctx, nil)
			}
		case oldNext.reference != nil:
			err = older.expandNode(ctx, nil)
		case newNext.reference != nil:
			err = newer.expandNode(ctx, nil)
		default:
			if hasOld {
				older.skipElement()
			}
			if hasNew {
				newer.skipElement()
			}
			err = visit(oldNext.item, newNext.item)
		}
		if err != nil {
			return err
		}
	}
}

func filterEntry(entry *snapshotpb.Entry, isKept func(*snapshotpb.Entry) bool) *snapshotpb.Entry {
	if isKept(entry) {
		return entry
	}
	return nil
}

// CompareDirectories visits, in name order, the entries that differ between two directories, with nil
// for an absent entry. An argument that is nil or not a directory counts as empty.
func CompareDirectories(
	ctx context.Context, readOld, readNew NodeReader, older, newer *snapshotpb.Entry,
	visit func(oldChild, newChild *snapshotpb.Entry) error,
) error {
	return mergeCursors(ctx, Entries.newCursor(readOld, filterEntry(older, (*snapshotpb.Entry).IsDirectory)),
		Entries.newCursor(readNew, filterEntry(newer, (*snapshotpb.Entry).IsDirectory)),
		func(oldChild, newChild *snapshotpb.Entry) error {
			if oldChild.EqualVT(newChild) {
				return nil
			}
			return visit(oldChild, newChild)
		})
}

// BlockVisitor is called concurrently, and possibly more than once for a block.
type BlockVisitor func(ctx context.Context, reference *snapshotpb.BlockReference) error

// VisitNewBlocks visits every tree block and data block of newer, except some that older has too. older may be nil.
func VisitNewBlocks(
	ctx context.Context, readNode NodeReader, older, newer *snapshotpb.Entry, visit BlockVisitor,
) error {
	walk := blockWalk{readNode: readNode, visit: visit, pool: forkjoin.NewPool(walkParallelism)}
	return walk.visitEntry(ctx, older, newer)
}

type blockWalk struct {
	readNode NodeReader
	visit    BlockVisitor
	pool     *forkjoin.Pool
}

func (w *blockWalk) visitNode(ctx context.Context, reference *snapshotpb.BlockReference) (*snapshotpb.Node, error) {
	if err := w.visit(ctx, reference); err != nil {
		return nil, err
	}
	return w.readNode(ctx, reference)
}

func (w *blockWalk) visitEntry(ctx context.Context, older, newer *snapshotpb.Entry) error {
	if newer == nil {
		return nil
	}
	err := mergeCursors(ctx, Xattrs.newCursor(w.readNode, older), Xattrs.newCursor(w.visitNode, newer),
		func(_, _ *snapshotpb.Xattr) error { return nil })
	switch {
	case err != nil:
		return err
	case newer.IsRegularFile():
		return mergeCursors(ctx, Extents.newCursor(w.readNode, filterEntry(older, (*snapshotpb.Entry).IsRegularFile)),
			Extents.newCursor(w.visitNode, newer), func(oldExtent, newExtent *namespacepb.Extent) error {
				if newExtent == nil || bytes.Equal(oldExtent.GetHash(), newExtent.Hash) {
					return nil
				}
				return w.visit(ctx, &snapshotpb.BlockReference{Hash: newExtent.Hash, Length: newExtent.BlockLength})
			})
	case !newer.IsDirectory():
		return nil
	}
	return w.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		return CompareDirectories(ctx, w.readNode, w.visitNode, older, newer,
			func(oldChild, newChild *snapshotpb.Entry) error {
				group.Go(func() error { return w.visitEntry(ctx, oldChild, newChild) })
				return context.Cause(ctx)
			})
	})
}
