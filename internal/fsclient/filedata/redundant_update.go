package filedata

import (
	"bytes"
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// runCommitPlan runs plan. If that conflicts although the writer has only repeated the bytes of its base, it saves
// the newest version unchanged, as if those writes had preceded the missed saves. The caller holds operationMu.
func (w *Writer) runCommitPlan(ctx context.Context, plan *commitPlan) (*namespacepb.InodeState, error) {
	state, err := plan.run(ctx)
	if !errors.Is(err, ErrUndoesSave) || plan.size != plan.base.Size || plan.keepSize != plan.size {
		return state, err
	}
	if isRedundant, readErr := w.repeatsBase(ctx, plan.extents); !isRedundant {
		return nil, errors.Join(err, readErr)
	}
	plan.extents, plan.save = nil, &namespacepb.Save{
		Kind: namespacepb.SaveKind_SAVE_KIND_PRESIZE, BaseVersion: plan.base.ID, BaseSize: uint64(plan.size),
	}
	return plan.run(ctx)
}

// repeatsBase reports whether the working copy has the bytes of its base at the offsets of extents.
func (w *Writer) repeatsBase(ctx context.Context, extents []extent) (bool, error) {
	base, err := w.store.OpenReader(ctx, w.version)
	if err != nil {
		return false, err
	}
	defer base.Close()
	expected, actual := bufpool.Get(chunkSize), bufpool.Get(chunkSize)
	defer bufpool.Put(expected)
	defer bufpool.Put(actual)
	for _, next := range extents {
		for offset := next.offset; offset < next.end(); offset += chunkSize {
			length := min(chunkSize, next.end()-offset)
			_, baseErr := w.store.readRange(ctx, base, expected[:length], offset)
			_, err := w.store.readRange(ctx, w, actual[:length], offset)
			if err = errors.Join(baseErr, err); err != nil || !bytes.Equal(expected[:length], actual[:length]) {
				return false, err
			}
		}
	}
	return true, nil
}
