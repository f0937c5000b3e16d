package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrHistoryIncomplete means that the history which a restore needs has expired, was
// discarded for lack of space, or was never recorded.
var ErrHistoryIncomplete = errors.New("the history is incomplete")

// directoryHistory holds the existing and the former entries of a directory, or of one name in it.
type directoryHistory struct {
	// endedSpans are sorted by name and then oldest first.
	endedSpans, openSpans []*namespacepb.NameSpan
	completeSinceNs       int64
	upgradedNs            int64
	repeatedUntilNs       int64
	// isOutsideScope is set if openSpans has only the result of a lookup.
	isOutsideScope bool
}

// readDirectoryHistory reads all names if that of entry is empty.
func (c *Client) readDirectoryHistory(ctx context.Context, entry entryName) (directoryHistory, error) {
	return c.readDirectoryHistoryAt(ctx, entry, namespacepb.Instant{})
}

// readDirectoryHistoryAt is readDirectoryHistory with a result that is final up to instant.
func (c *Client) readDirectoryHistoryAt(
	ctx context.Context, entry entryName, instant namespacepb.Instant,
) (directoryHistory, error) {
	response, err := c.meta.ListNameSpans(ctx, &namespacepb.ListNameSpansRequest{
		Directory: uint64(entry.directory), Name: []byte(entry.name), Caller: c.caller, TimeNs: instant.TimeNs,
	})
	if err != nil {
		return directoryHistory{}, convertReclaimed(err)
	}
	history := directoryHistory{
		completeSinceNs: response.CompleteSinceNs, upgradedNs: response.UpgradedNs,
		repeatedUntilNs: response.RepeatedUntilNs,
	}
	for _, span := range response.Spans {
		if span.EndNs == 0 {
			history.openSpans = append(history.openSpans, span)
		} else if span.Remover.GetProcessId() != namespacepb.DiscardProcessID {
			history.endedSpans = append(history.endedSpans, span)
		}
	}
	return history, nil
}

// readNameHistory is readDirectoryHistory for a component of a path. A scope allows only lookups in the
// directories above its projects, so a name there has only its present entry.
func (c *Client) readNameHistory(
	ctx context.Context, name entryName, instant namespacepb.Instant,
) (directoryHistory, error) {
	history, err := c.readDirectoryHistoryAt(ctx, name, instant)
	if !errors.Is(err, syscall.EACCES) {
		return history, err
	}
	state, lookupErr := c.lookupEntry(ctx, name)
	if lookupErr != nil {
		return history, err
	}
	entry := &namespacepb.Entry{Inode: state.Attributes.Inode, Type: state.Attributes.GetType()}
	spans := []*namespacepb.NameSpan{{Name: []byte(name.name), Entry: entry}}
	return directoryHistory{openSpans: spans, isOutsideScope: true}, nil
}

// visitHistories calls visit, one call at a time, for root and each directory that is, or was deleted, below
// it. It skips those that have expired or that the user cannot list. directoryPath is relative to root.
func (w *treeWalk) visitHistories(
	ctx context.Context, root ids.Inode, visit func(_ ids.Inode, directoryPath *treePath, _ directoryHistory),
) error {
	var mutex sync.Mutex
	var visitDirectory func(context.Context, ids.Inode, *treePath) error
	visitDirectory = func(ctx context.Context, directory ids.Inode, directoryPath *treePath) error {
		history, err := w.client.readDirectoryHistory(ctx, entryName{directory: directory})
		if directory != root && (errors.Is(err, ErrHistoryIncomplete) || errors.Is(err, syscall.EACCES)) {
			return nil // The restore reports this directory if it needs it.
		} else if err != nil {
			return err
		}
		isTemporary := func(span *namespacepb.NameSpan) bool { return namespacepb.IsTemporaryName(span.Name) }
		history.endedSpans = slices.DeleteFunc(history.endedSpans, isTemporary)
		history.openSpans = slices.DeleteFunc(history.openSpans, isTemporary)
		mutex.Lock()
		visit(directory, directoryPath, history)
		mutex.Unlock()
		return w.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
			for _, span := range history.listSpans() {
				if span.Entry.IsDirectory() && span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
					childPath := directoryPath.joinName(string(span.Name))
					group.Go(func() error { return visitDirectory(ctx, ids.Inode(span.Entry.Inode), childPath) })
				}
			}
			return nil
		})
	}
	return visitDirectory(ctx, root, nil)
}

// listSpans returns the ended spans, and then the open ones.
func (h directoryHistory) listSpans() []*namespacepb.NameSpan {
	return slices.Concat(h.endedSpans, h.openSpans)
}

func convertReclaimed(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return fmt.Errorf("%w: this state is no longer retained", ErrHistoryIncomplete)
	}
	return err
}

// listSpansAt returns the retained entries that existed at instant.
func (h directoryHistory) listSpansAt(instant namespacepb.Instant) []*namespacepb.NameSpan {
	var spans []*namespacepb.NameSpan
	isListed := make(map[string]bool)
	for _, span := range h.listSpans() {
		if span.Contains(instant) && !isListed[string(span.Name)] {
			spans, isListed[string(span.Name)] = append(spans, span), true
		}
	}
	return spans
}

// checkComplete fails if an entry that existed at instant may be missing.
func (h directoryHistory) checkComplete(instant namespacepb.Instant) error {
	return checkNotBefore(instant, h.completeSinceNs)
}

// checkRecorded fails for a chosen instant at which renames were not recorded yet, or that is ambiguous.
func (h directoryHistory) checkRecorded(instant namespacepb.Instant) error {
	return cmp.Or(checkNotBefore(instant, h.upgradedNs), h.checkUnambiguous())
}

// checkUnambiguous fails if the cluster time has passed the instant of readDirectoryHistoryAt twice.
func (h directoryHistory) checkUnambiguous() error {
	if h.repeatedUntilNs == 0 {
		return nil
	}
	return fmt.Errorf("%w at that time, because the cluster time stepped back from %s; select a revision instead",
		ErrHistoryIncomplete, time.Unix(0, h.repeatedUntilNs).Format(time.RFC3339))
}

func checkNotBefore(instant namespacepb.Instant, earliestNs int64) error {
	if instant.TimeNs < earliestNs {
		return fmt.Errorf("%w before %s", ErrHistoryIncomplete, time.Unix(0, earliestNs).Format(time.RFC3339Nano))
	}
	return nil
}

// getCopyAccess returns the access that a copy of entry needs.
func getCopyAccess(entry *namespacepb.Entry) namespacepb.Access {
	switch entry.Type {
	case syscall.S_IFDIR:
		return namespacepb.AccessRead | namespacepb.AccessExecute
	case syscall.S_IFREG:
		return namespacepb.AccessRead
	default:
		return 0
	}
}

// resolvePastPath returns the inode and the entry that path named at instant, without following a
// symbolic link in the last component.
func (p *pastAccessChecker) resolvePastPath(
	ctx context.Context, path string, instant namespacepb.Instant,
) (treeNode, pastEntry, error) {
	walk := p.client.newPathWalk(strings.TrimRight(path, "/"))
	walk.lookup = func(ctx context.Context, name entryName) (metaclient.State, error) {
		entry, err := p.lookupPastEntry(ctx, name, instant)
		if err != nil {
			return metaclient.State{}, err
		}
		// The walk uses only the type and a link's target, which never change.
		p.recordDirectoryName(entry)
		state, err := p.client.meta.GetState(ctx, entry.getInode())
		return state, convertReclaimed(err)
	}
	name, err := walk.walkToLastComponent(ctx)
	if err != nil {
		return treeNode{}, pastEntry{}, err
	}
	var entry pastEntry
	if name.isDot() {
		walk.stepOverDot(name.name)
		entry = newDotEntry(walk.getDirectory())
	} else if entry, err = p.lookupPastEntry(ctx, name, instant); err != nil {
		return treeNode{}, pastEntry{}, err
	}
	state, err := p.readPastState(ctx, entry, instant, 0, getCopyAccess(entry.span.Entry))
	return treeNode{path: newTreePath(path), entry: name, state: state}, entry, err
}

func (p *pastAccessChecker) lookupPastEntry(
	ctx context.Context, name entryName, instant namespacepb.Instant,
) (pastEntry, error) {
	history, err := p.client.readNameHistory(ctx, name, instant)
	if err == nil && !history.isOutsideScope {
		_, err = p.readPastState(ctx, newDotEntry(name.directory), instant, 0, namespacepb.AccessExecute)
	}
	if err := cmp.Or(err, history.checkRecorded(instant)); err != nil {
		return pastEntry{}, err
	}
	if spans := history.listSpansAt(instant); len(spans) > 0 {
		return pastEntry{name.directory, spans[0]}, nil
	}
	return pastEntry{}, cmp.Or(history.checkComplete(instant), fmt.Errorf("%w at that time", syscall.ENOENT))
}
