package erasure

import (
	"context"
	"errors"
	"fmt"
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
	erasure   *Erasure
	path      string
	addsFiles bool
}

// visitDirectory follows suffix from directory. isCurrent is set if the path leads through directory now.
func (s pathSearch) visitDirectory(ctx context.Context, directory uint64, suffix string, isCurrent bool) error {
	e := s.erasure
	if suffix == "" {
		return syscall.EISDIR
	}
	if slices.Contains(e.suffixes[directory], suffix) && !isCurrent {
		return nil
	}
	e.suffixes[directory] = append(e.suffixes[directory], suffix)
	name, rest, hasRest := strings.Cut(suffix, "/")
	spans, isComplete, err := e.listSpans(ctx, directory, name)
	if err != nil {
		return err
	}
	if !isComplete && s.addsFiles {
		e.Receipt.NamedSince = time.Time{}
	}
	for _, span := range spans {
		isPresent, isDirectory := isCurrent && span.EndNs == 0, span.Entry.IsDirectory()
		switch {
		case hasRest && isDirectory:
			err = s.visitDirectory(ctx, span.Entry.Inode, rest, isPresent)
		case !s.addsFiles:
		case isPresent && isDirectory:
			err = fmt.Errorf("%w; give the paths of its files", syscall.EISDIR)
		case isPresent && span.Entry.Type == syscall.S_IFLNK:
			err = fmt.Errorf("%q is a symbolic link; give the path of the file itself", name)
		case isPresent && hasRest:
			err = syscall.ENOTDIR
		case !hasRest && !isDirectory:
			e.addFile(File{Inode: span.Entry.Inode, Path: s.path})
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
		isLater := last == nil || last.EndNs != 0 && span.EndNs > last.EndNs // The present entries come first.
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
