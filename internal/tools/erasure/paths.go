package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// pathSearch follows a path through every present and retained directory that its components have named.
type pathSearch struct {
	erasure *Erasure
	path    string
	// maxStartNs excludes from the receipt the files that got the path later.
	maxStartNs int64
	// isMovedAway is set below an entry that was renamed away before an ancestor got its name.
	isMovedAway bool
}

// period is the time during which a path led to an inode. endNs is math.MaxInt64 if it still does, and precedes
// startNs if the inode lost its name before an ancestor got its own. "vulcan history" lists such an inode too.
type period struct{ startNs, endNs int64 }

func (p period) isCurrent() bool { return p.endNs == math.MaxInt64 }

func (p period) intersect(span *namespacepb.NameSpan) period {
	return period{max(p.startNs, span.StartNs), min(p.endNs, cmp.Or(span.EndNs, math.MaxInt64))}
}

// pathSuffix is the rest of an erased path, which led through one directory until endNs.
type pathSuffix struct {
	path, suffix string
	endNs        int64
}

// visitDirectory follows suffix from directory, through which the path led during named.
func (s pathSearch) visitDirectory(ctx context.Context, directory uint64, suffix string, named period) error {
	e := s.erasure
	if suffix == "" {
		return syscall.EISDIR
	}
	if !s.isMovedAway {
		e.suffixes[directory] = append(e.suffixes[directory], pathSuffix{s.path, suffix, named.endNs})
	}
	name, rest, hasRest := strings.Cut(suffix, "/")
	spans, isComplete, err := e.listSpans(ctx, directory, name)
	if err != nil {
		return err
	}
	if !isComplete && named.startNs <= s.maxStartNs {
		e.Receipt.NamedSince = time.Time{}
	}
	for _, span := range spans {
		common, next := named.intersect(span), s
		if span.Cause == namespacepb.EndCause_END_CAUSE_RENAMED && span.EndNs < named.startNs {
			next.isMovedAway = true
		}
		isPresent, isDirectory := common.isCurrent(), span.Entry.IsDirectory()
		switch {
		case span.StartNs > named.endNs: // The directory had another path then.
		case hasRest && isDirectory:
			err = next.visitDirectory(ctx, span.Entry.Inode, rest, common)
		case common.startNs > s.maxStartNs:
		case isPresent && isDirectory:
			err = fmt.Errorf("%w; give the paths of its files", syscall.EISDIR)
		case isPresent && span.Entry.Type == syscall.S_IFLNK:
			err = fmt.Errorf("%q is a symbolic link; give the path of the file itself", name)
		case isPresent && hasRest:
			err = syscall.ENOTDIR
		case !hasRest && !isDirectory && next.isMovedAway:
			e.movedInodes[span.Entry.Inode] = s.path
			e.recordMatch(s.path)
		case !hasRest && !isDirectory:
			e.addFile(File{Inode: span.Entry.Inode, Path: s.path})
			e.recordMatch(s.path)
			if start := time.Unix(0, span.StartNs).UTC(); start.Before(e.Receipt.NamedSince) {
				e.Receipt.NamedSince = start
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Erasure) recordMatch(path string) {
	e.Receipt.UnmatchedPaths = slices.DeleteFunc(e.Receipt.UnmatchedPaths,
		func(raw []byte) bool { return string(raw) == path })
}

func (e *Erasure) addFile(added File) {
	if !slices.ContainsFunc(e.Receipt.Files, func(file File) bool { return file.Inode == added.Inode }) {
		e.Receipt.Files = append(e.Receipt.Files, added)
	}
}

// listSpans returns the present and former entries of directory that have name, or all if that is empty.
// isComplete is false if history has dropped any entry of the directory.
func (e *Erasure) listSpans(
	ctx context.Context, directory uint64, name string,
) (spans []*namespacepb.NameSpan, isComplete bool, _ error) {
	isComplete = true
	for cursor := []byte(nil); ; {
		page, err := e.core.Meta.ListNameSpans(ctx,
			&namespacepb.ListNameSpansRequest{Directory: directory, Name: []byte(name), Cursor: cursor})
		if errors.Is(err, syscall.ESTALE) {
			return nil, false, nil
		} else if err != nil {
			return nil, false, err
		}
		spans = append(spans, page.Spans...)
		isComplete = isComplete && page.CompleteSinceNs == 0 && page.UpgradedNs == 0
		if cursor = page.Cursor; len(cursor) == 0 {
			return spans, isComplete, nil
		}
	}
}

// getWholeDirectory takes a directory or one of its partitions.
func (e *Erasure) getWholeDirectory(ctx context.Context, inode uint64) (metaclient.State, error) {
	state, err := e.core.Meta.GetState(ctx, ids.Inode(inode))
	if err == nil && state.Attributes.PartitionOf != 0 {
		return e.core.Meta.GetState(ctx, ids.Inode(state.Attributes.PartitionOf))
	}
	return state, err
}

func (e *Erasure) findNamePath(ctx context.Context, name *shardpb.FoundName) (string, error) {
	parentPath, err := e.findDirectoryPath(ctx, name.Directory)
	return path.Join(parentPath, string(name.Name)), err
}

// findDirectoryPath returns the present or last path of a directory, or its number if history has lost that.
func (e *Erasure) findDirectoryPath(ctx context.Context, inode uint64) (string, error) {
	if known, isKnown := e.directoryPaths[inode]; isKnown {
		return known, nil
	}
	e.directoryPaths[inode] = fmt.Sprintf("(directory %d)", inode)
	directory, err := e.getWholeDirectory(ctx, inode)
	if errors.Is(err, syscall.ESTALE) {
		return e.directoryPaths[inode], nil
	} else if err != nil {
		return "", err
	}
	if directory.GetInode() == ids.RootInode {
		e.directoryPaths[inode] = "/"
		return "/", nil
	}
	siblings, _, err := e.listSpans(ctx, directory.Parent, "")
	var last *namespacepb.NameSpan
	for _, span := range siblings {
		isLater := last == nil || last.EndNs != 0 && (span.EndNs == 0 || span.EndNs > last.EndNs)
		if span.Entry.Inode == directory.Attributes.Inode && isLater {
			last = span
		}
	}
	if last != nil {
		name := &shardpb.FoundName{Directory: directory.Parent, Name: last.Name}
		e.directoryPaths[inode], err = e.findNamePath(ctx, name)
	}
	return e.directoryPaths[inode], err
}
