package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// maxProblemCount ends the verification of one snapshot.
const maxProblemCount = 20

// VerifyResult describes a target.
type VerifyResult struct {
	SnapshotCount int `json:"snapshot_count"`
	Totals
	Damaged []DamagedSnapshot `json:"damaged"`
	// HasUnreadableObjects means that an outage can be the cause of some problems.
	HasUnreadableObjects bool `json:"-"`
}

// DamagedSnapshot cannot be restored.
type DamagedSnapshot struct {
	ID       string   `json:"id"`
	Path     string   `json:"path"`
	Name     string   `json:"name"`
	Problems []string `json:"problems"`
}

// VerifySnapshots reads every block of the selected snapshots. reportProgress may be nil.
func VerifySnapshots(
	ctx context.Context, target Target, selector Selector, reportProgress func(Totals),
) (VerifyResult, error) {
	roots, err := ListRoots(ctx, target)
	if err == nil {
		roots, err = selector.selectRoots(roots)
	}
	if err != nil {
		return VerifyResult{}, err
	}
	result := VerifyResult{Damaged: []DamagedSnapshot{}}
	verified := &progressCounter{report: reportProgress}
	intactRoots := make(map[string]Root)
	for index := 0; index < len(roots); index++ {
		root, path := roots[index], string(roots[index].GetPath())
		base := intactRoots[path]
		problems, err := verifyRoot(ctx, target, base.GetSnapshot().GetRoot(), root, verified)
		// A concurrent deletion removes the records of a snapshot before its blocks.
		var isDeleted, isBaseDeleted bool
		if err == nil && len(problems) > 0 {
			isDeleted, err = isRootDeleted(ctx, target, root.ID)
		}
		if err == nil && len(problems) > 0 && base.ID != "" {
			isBaseDeleted, err = isRootDeleted(ctx, target, base.ID)
		}
		switch {
		case err != nil:
			return result, fmt.Errorf("the verification of %s is incomplete: %w", root.ID, err)
		case len(problems) == 0:
			intactRoots[path] = root
			result.SnapshotCount++
		case isDeleted:
		case isBaseDeleted:
			delete(intactRoots, path)
			index--
		default:
			result.SnapshotCount++
			damaged := DamagedSnapshot{ID: root.ID, Path: path, Name: root.GetSnapshot().GetName()}
			for _, problem := range problems {
				damaged.Problems = append(damaged.Problems, problem.Error())
			}
			result.Damaged = append(result.Damaged, damaged)
			result.HasUnreadableObjects = result.HasUnreadableObjects || slices.ContainsFunc(problems, isUnreadable)
		}
	}
	if result.Totals = verified.totals; result.SnapshotCount == 0 {
		return result, errors.New("another command has deleted all selected snapshots during the verification")
	}
	return result, nil
}

func isRootDeleted(ctx context.Context, target Target, id string) (bool, error) {
	if !errors.Is(readRoot(ctx, target, id).Err, fs.ErrNotExist) {
		return false, nil
	}
	_, err := target.ListRecords(ctx) // It fails if the whole target is gone.
	return true, err
}

// verifyRoot returns the damage that it finds as problems, and any other failure as an error.
func verifyRoot(
	ctx context.Context, target Target, intact *snapshotpb.Entry, root Root, verified *progressCounter,
) (problems []error, err error) {
	var mu sync.Mutex
	verifyBlock := func(ctx context.Context, _ block.Hash, reference *snapshotpb.BlockReference) error {
		data, err := targetReader{target}.ReadBlock(ctx, reference)
		if !isDamage(err) {
			verified.addBlock(len(data))
			bufpool.Put(data)
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if problems = append(problems, err); len(problems) >= maxProblemCount {
			return damageError{fmt.Errorf("the check stopped after %d problems", maxProblemCount)}
		}
		return nil
	}
	if err = root.Err; err == nil {
		err = transferNewBlocks(ctx, NewNodeReader(target), intact, root.Snapshot.Root, verifyBlock)
	}
	if isDamage(err) {
		return append(problems, err), nil
	}
	return problems, err
}
