package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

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
}

// readDirectoryHistory reads all names if that of entry is empty.
func (c *Client) readDirectoryHistory(ctx context.Context, entry entryName) (directoryHistory, error) {
	response, err := c.meta.ListNameSpans(ctx, &namespacepb.ListNameSpansRequest{
		Directory: uint64(entry.directory), Name: []byte(entry.name), Caller: c.caller,
	})
	if err != nil {
		return directoryHistory{}, convertReclaimed(err)
	}
	history := directoryHistory{completeSinceNs: response.CompleteSinceNs, upgradedNs: response.UpgradedNs}
	for _, span := range response.Spans {
		if span.EndNs == 0 {
			history.openSpans = append(history.openSpans, span)
		} else {
			history.endedSpans = append(history.endedSpans, span)
		}
	}
	return history, nil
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
	for _, span := range slices.Concat(h.endedSpans, h.openSpans) {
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

// checkRecorded fails for a chosen instant at which renames were not recorded yet.
func (h directoryHistory) checkRecorded(instant namespacepb.Instant) error {
	return checkNotBefore(instant, h.upgradedNs)
}

func checkNotBefore(instant namespacepb.Instant, earliestNs int64) error {
	if instant.TimeNs < earliestNs {
		return fmt.Errorf("%w before %s", ErrHistoryIncomplete, time.Unix(0, earliestNs).Format(time.RFC3339Nano))
	}
	return nil
}

// readPastState returns an inode as it was at instant. The user needs access under both
// its permissions at that instant and its last ones.
func (c *Client) readPastState(
	ctx context.Context, inode uint64, instant namespacepb.Instant, access namespacepb.Access,
) (metaclient.State, error) {
	result, err := c.meta.GetPastState(ctx, ids.Inode(inode), instant, 0)
	past, isOverwritten := result.State, result.IsOverwritten
	if err != nil || c.caller.Uid == 0 {
		return past, convertReclaimed(err)
	}
	last, err := c.meta.GetState(ctx, ids.Inode(inode))
	if err != nil {
		return past, convertReclaimed(err)
	}
	if isOverwritten && !c.isOwnerOrRoot(last) {
		return past, syscall.EACCES
	}
	return past, cmp.Or(c.checkAccess(past, access), c.checkAccess(last, access))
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

// resolvePastPath returns the inode that path named at instant, without following a
// symbolic link in the last component.
func (c *Client) resolvePastPath(ctx context.Context, path string, instant namespacepb.Instant) (treeNode, error) {
	walk := c.newPathWalk(strings.TrimRight(path, "/"))
	walk.lookup = func(ctx context.Context, name entryName) (metaclient.State, error) {
		entry, err := c.lookupPastEntry(ctx, name, instant)
		if err != nil {
			return metaclient.State{}, err
		}
		return c.readPastState(ctx, entry.Inode, instant, getCopyAccess(entry)&namespacepb.AccessExecute)
	}
	name, err := walk.walkToLastComponent(ctx)
	if err != nil {
		return treeNode{}, err
	}
	var entry *namespacepb.Entry
	if name.isDot() {
		walk.stepOverDot(name.name)
		entry = &namespacepb.Entry{Inode: uint64(walk.getDirectory()), Type: syscall.S_IFDIR}
	} else if entry, err = c.lookupPastEntry(ctx, name, instant); err != nil {
		return treeNode{}, err
	}
	state, err := c.readPastState(ctx, entry.Inode, instant, getCopyAccess(entry))
	return treeNode{path: path, entry: name, state: state}, err
}

func (c *Client) lookupPastEntry(
	ctx context.Context, name entryName, instant namespacepb.Instant,
) (*namespacepb.Entry, error) {
	history, err := c.readDirectoryHistory(ctx, name)
	if err := cmp.Or(err, history.checkRecorded(instant)); err != nil {
		return nil, err
	}
	if spans := history.listSpansAt(instant); len(spans) > 0 {
		return spans[0].Entry, nil
	}
	return nil, cmp.Or(history.checkComplete(instant), fmt.Errorf("%w at that time", syscall.ENOENT))
}
