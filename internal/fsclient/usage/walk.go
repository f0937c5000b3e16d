package usage

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

// treeCounter is one walk.
type treeCounter struct {
	*treeclient.Walk
	startTime time.Time
	limiter   *rate.Limiter
	// reportProgress is called concurrently, for each entry.
	reportProgress func()
	// finishDirectory is called concurrently, after the directory's subtrees.
	finishDirectory func(treeclient.Node, *Summary) error

	// countedMu guards counted, which has the visited files with several names.
	countedMu sync.Mutex
	counted   map[uint64]struct{}
}

func newTreeCounter(client *treeclient.Client, filesPerSecond rate.Limit) *treeCounter {
	const burstCount = 1024
	return &treeCounter{
		Walk: client.NewWalk(), startTime: time.Now(), limiter: rate.NewLimiter(filesPerSecond, burstCount),
		finishDirectory: func(treeclient.Node, *Summary) error { return nil }, reportProgress: func() {},
		counted: make(map[uint64]struct{}),
	}
}

func (c *treeCounter) isFirstName(node treeclient.Node) bool {
	if node.State.Attributes.LinkCount <= 1 {
		return true
	}
	c.countedMu.Lock()
	defer c.countedMu.Unlock()
	return treeclient.AddToSet(c.counted, node.State.Attributes.Inode)
}

// sumDirectory counts nothing below a directory that is removed meanwhile.
func (c *treeCounter) sumDirectory(ctx context.Context, directory treeclient.Node) (*Summary, error) {
	summary := &Summary{Time: c.startTime}
	summary.addInode(directory.State.Attributes)
	var summaryMu sync.Mutex
	err := c.VisitChildren(ctx, directory, func(ctx context.Context, node treeclient.Node) (err error) {
		var child *Summary
		c.reportProgress()
		if err = c.limiter.Wait(ctx); err == nil && node.State.IsDirectory() {
			child, err = c.sumDirectory(ctx, node)
		}
		summaryMu.Lock()
		defer summaryMu.Unlock()
		switch {
		case err != nil:
		case child != nil:
			summary.addSubdirectory(node.Entry.Name, child)
		case c.isFirstName(node):
			summary.addInode(node.State.Attributes)
		}
		return err
	})
	if errors.Is(err, syscall.EACCES) {
		summary.UnreadableCount++
	} else if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) {
		return nil, directory.Path.WrapError("usage", err)
	}
	if attributes := directory.State.Attributes; attributes.Seal.GetRoot() == attributes.Inode {
		summary.SealedTrees = []Part{{Totals: summary.Sealed}}
	}
	summary.keepLargestParts()
	return summary, c.finishDirectory(directory, summary)
}
