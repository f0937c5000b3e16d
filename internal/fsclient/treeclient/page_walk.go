package treeclient

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// maxLoadedEntries bounds the full pages of all walks of the process. An entry takes about 850 bytes.
	maxLoadedEntries = 1 << 16
	// smallPageEntries is the length of further pages. A walk keeps one page for each directory that it is in.
	smallPageEntries = 16
	// levelsPerStack bounds the recursion on one goroutine, whose stack overflow would end the process.
	levelsPerStack = 1024
)

var loadedEntryCount atomic.Int64

// Descend calls visit, which recurses into the directory p.
func (p *Path) Descend(visit func() error) error {
	if (p.getDepth()+1)%levelsPerStack != 0 {
		return visit()
	}
	result := make(chan error)
	go func() { result <- visit() }()
	return <-result
}

// PageWalk is the part of a recursive walk that visits the entries of one directory, in bounded memory.
type PageWalk[Entry, Result any] struct {
	Pool *forkjoin.Pool
	// Path is that of the directory.
	Path *Path
	// ReadPage returns at most maxCount further entries.
	ReadPage func(ctx context.Context, maxCount int) (_ []Entry, isLast bool, _ error)
	// VisitEntry is called concurrently.
	VisitEntry func(context.Context, Entry) (Result, error)
	// FinishPage, if not nil, follows the visits of a page, and precedes the next ReadPage.
	FinishPage func(context.Context, []Entry, []Result) error
}

// VisitPages returns when all visits have ended. The first error cancels the others.
func (w PageWalk[Entry, Result]) VisitPages(ctx context.Context) error {
	var visitErr atomic.Pointer[error]
	err := w.Path.Descend(func() error {
		return w.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) (err error) {
			for isLast := false; !isLast && err == nil && ctx.Err() == nil; {
				isLast, err = w.visitPage(ctx, group, &visitErr)
			}
			return err
		})
	})
	// After a cancellation, each level would otherwise build its own path for the bare cause.
	if detailed := visitErr.Load(); detailed != nil && ctx.Err() != nil && errors.Is(*detailed, err) {
		return *detailed
	}
	return err
}

func (w PageWalk[Entry, Result]) visitPage(
	ctx context.Context, group *forkjoin.Group, visitErr *atomic.Pointer[error],
) (isLast bool, _ error) {
	maxCount := namespacepb.MaxPageEntries
	if loadedEntryCount.Add(namespacepb.MaxPageEntries) > maxLoadedEntries {
		maxCount = smallPageEntries
	}
	entries, isLast, err := w.ReadPage(ctx, maxCount)
	loadedEntryCount.Add(int64(len(entries) - namespacepb.MaxPageEntries))
	defer loadedEntryCount.Add(-int64(len(entries)))
	if err != nil {
		return false, err
	}
	results := make([]Result, len(entries))
	startVisits := func(ctx context.Context, group *forkjoin.Group) error {
		for index, entry := range entries {
			group.Go(func() (err error) {
				if results[index], err = w.VisitEntry(ctx, entry); err != nil {
					visitErr.CompareAndSwap(nil, new(err))
				}
				return err
			})
		}
		return nil
	}
	if w.FinishPage == nil {
		return isLast, startVisits(ctx, group)
	}
	if err := w.Pool.Run(ctx, startVisits); err != nil {
		return false, err
	}
	return isLast, w.FinishPage(ctx, entries, results)
}
