package mirror

import (
	"context"
	"fmt"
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
	result := VerifyResult{SnapshotCount: len(roots), Damaged: []DamagedSnapshot{}}
	verified := &progressCounter{report: reportProgress}
	intactTrees := make(map[string]*snapshotpb.Entry)
	for _, root := range roots {
		path := string(root.GetPath())
		problems := verifyRoot(ctx, target, intactTrees[path], root, verified)
		if ctx.Err() != nil {
			return result, context.Cause(ctx)
		}
		if len(problems) == 0 {
			intactTrees[path] = root.Snapshot.Root
		} else {
			result.Damaged = append(result.Damaged,
				DamagedSnapshot{root.ID, path, root.GetSnapshot().GetName(), problems})
		}
	}
	result.Totals = verified.totals
	return result, nil
}

func verifyRoot(
	ctx context.Context, target Target, intact *snapshotpb.Entry, root Root, verified *progressCounter,
) (problems []string) {
	if root.Err != nil {
		return []string{root.Err.Error()}
	}
	var mu sync.Mutex
	err := transferNewBlocks(ctx, NewNodeReader(target), intact, root.Snapshot.Root,
		func(ctx context.Context, _ block.Hash, reference *snapshotpb.BlockReference) error {
			data, err := targetReader{target}.ReadBlock(ctx, reference)
			if err == nil || ctx.Err() != nil {
				verified.addBlock(len(data))
				bufpool.Put(data)
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if problems = append(problems, err.Error()); len(problems) >= maxProblemCount {
				return fmt.Errorf("the check stopped after %d problems", maxProblemCount)
			}
			return nil
		})
	if err != nil {
		problems = append(problems, err.Error())
	}
	return problems
}
