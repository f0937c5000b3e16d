package fsck

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// checkSnapshots checks every block of every series. It repeats the check of a damaged series as it
// is then, because a snapshot may have been deleted and collected, or repair may have moved a copy.
func (c *blockChecker) checkSnapshots(ctx context.Context) (problems []Problem, _ error) {
	c.isSelected = nil
	isSuspect := make(map[uint64]bool)
	for round := 0; ; round++ {
		all, err := snapshottree.ListAllSeries(ctx, c.client)
		if err != nil {
			return nil, err
		}
		problems = nil
		for _, series := range all {
			if round > 0 && !isSuspect[series.Directory] {
				continue
			}
			found, err := c.checkSeries(ctx, series)
			if err != nil {
				return nil, err
			}
			problems, isSuspect[series.Directory] = append(problems, found...), len(found) > 0
		}
		if len(problems) == 0 || round == confirmationCount {
			return problems, nil
		}
		time.Sleep(confirmationDelay)
	}
}

func (c *blockChecker) checkSeries(ctx context.Context, series *snapshotpb.Series) (problems []Problem, _ error) {
	clear(c.damaged)
	blocks := blockclient.New(blockclient.Options{Pool: c.client.Endpoint().Pool, Maps: c.client, Timeout: callTimeout})
	readNode := snapshottree.NewNodeReader(snapshottree.ClusterReader{Blocks: blocks})
	origin := referrer{inode: ids.Inode(series.Directory)}
	var mu sync.Mutex
	addBlock := func(_ context.Context, reference *snapshotpb.BlockReference) error {
		mu.Lock()
		defer mu.Unlock()
		return c.addBlock(ctx, origin, &namespacepb.Extent{Hash: reference.Hash, BlockLength: reference.Length})
	}
	var checkedRoot *snapshotpb.Entry
	for _, snapshot := range series.Snapshots {
		if err := snapshottree.VisitNewBlocks(ctx, readNode, checkedRoot, snapshot.Root, addBlock); err != nil {
			description := fmt.Sprintf("in snapshot %s, %v", snapshot.Name, err)
			problems = append(problems, Problem{Kind: KindLost, Inode: origin.inode, Description: description})
		} else {
			checkedRoot = snapshot.Root
		}
	}
	if err := c.checkBatch(ctx); err != nil {
		return nil, err
	}
	if damage := c.damaged[origin]; damage != nil {
		problem := damage.describe(origin)
		problem.Description = fmt.Sprintf("in the snapshots of %q, %s", series.Path, problem.Description)
		problems = append(problems, problem)
	}
	return problems, nil
}
