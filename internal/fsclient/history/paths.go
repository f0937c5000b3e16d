package history

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// period lasts from start, inclusive, to end, exclusive.
type period struct {
	start, end namespacepb.Instant
}

var unboundedPeriod = period{namespacepb.Instant{IsBeforeUpgrade: true}, namespacepb.Instant{TimeNs: math.MaxInt64}}

func (p period) hasEnded() bool {
	return p.end != unboundedPeriod.end
}

// pathEntry is an entry that the last component of a path names, or has named.
type pathEntry struct {
	Entry
	// period.start is when the ancestors had all got their names. period.end is when the entry or one of
	// them lost its name, which for the entry can be before period.start.
	period
}

// pathEntrySearch follows a path through every retained directory that its ancestors have named.
type pathEntrySearch struct {
	checker *AccessChecker
	// visitedPaths has pairs of a directory and the rest of the path.
	visitedPaths map[treeclient.EntryName]struct{}
	entries      []pathEntry
	// lookupErr is the first errno, other than ENOENT, that ended a branch of the search.
	lookupErr error
}

func (s *pathEntrySearch) visitPath(ctx context.Context, walk treeclient.PathWalk, ancestors period) error {
	for len(walk.Components) > 0 && (treeclient.EntryName{Name: walk.Components[0]}).IsDot() {
		walk.StepOverDot(walk.Components[0])
		walk.Components = walk.Components[1:]
	}
	directory, rest := walk.GetDirectory(), strings.Join(walk.Components, "/")
	// A directory that returned to the path is visited again for the entries that it had in each earlier period.
	isRepeated := !treeclient.AddToSet(s.visitedPaths, treeclient.EntryName{Directory: directory, Name: rest})
	if rest == "" || isRepeated && !ancestors.start.Before(ancestors.end) {
		return nil
	}
	history, err := readNameHistory(
		ctx, walk.Client, treeclient.EntryName{Directory: directory, Name: walk.Components[0]}, namespacepb.Instant{},
	)
	if err != nil {
		return err
	}
	spans := slices.DeleteFunc(history.ListSpans(), func(span *namespacepb.NameSpan) bool {
		return !span.GetStart().Before(ancestors.end) ||
			isRepeated && span.EndNs != 0 && !ancestors.start.Before(span.GetEnd())
	})
	for index, span := range slices.Backward(spans) {
		entry := pathEntry{Entry{directory, span}, ancestors}
		if span.EndNs != 0 && span.GetEnd().Before(entry.end) {
			entry.end = span.GetEnd()
		}
		switch {
		case len(walk.Components) == 1:
			s.entries = append(s.entries, entry)
		// The file behind a replaced symbolic link is no earlier revision of the file behind its successor.
		case span.Entry.IsDirectory(), span.Entry.Type == syscall.S_IFLNK && index == len(spans)-1:
			if start := span.GetStart(); entry.start.Before(start) {
				entry.start = start
			}
			if err := s.filterLookupError(s.visitAncestor(ctx, walk, entry)); err != nil {
				return err
			}
		}
	}
	return nil
}

// filterLookupError returns err only if it ends the whole search.
func (s *pathEntrySearch) filterLookupError(err error) error {
	if errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.ELOOP) {
		s.lookupErr = cmp.Or(s.lookupErr, err)
	} else if !errors.Is(err, ErrHistoryIncomplete) {
		return err
	}
	return nil
}

// visitAncestor continues walk in the directory or at the symbolic link of entry.
func (s *pathEntrySearch) visitAncestor(ctx context.Context, walk treeclient.PathWalk, entry pathEntry) (err error) {
	var state metaclient.State
	switch {
	case entry.hasEnded():
		state, err = s.checker.ReadPastState(ctx, entry.Entry, entry.end.GetPrevious(), 0, 0)
		if errors.Is(err, syscall.EACCES) {
			return nil
		}
	case entry.Span.Entry.IsDirectory():
		s.checker.recordDirectoryName(entry.Entry)
	default:
		state, err = walk.Client.Meta.GetState(ctx, entry.GetInode())
	}
	if err != nil {
		return err
	}
	if entry.Span.Entry.IsDirectory() {
		walk.Directories = append(slices.Clip(walk.Directories), entry.GetInode())
		walk.Components = walk.Components[1:]
	} else if err := walk.ExpandSymlink(state); err != nil {
		return err
	}
	return s.visitPath(ctx, walk, entry.period)
}
