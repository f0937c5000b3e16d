package client

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A file's mode often relies on a private ancestor. Opening that ancestor, or moving a
// directory out of it, must not expose what was deleted while it was private.

// pastAccessChecker decides whether the user could reach an entry at a past instant.
type pastAccessChecker struct {
	client *Client
	// spans caches the spans during which each directory was in its present parent.
	spans map[ids.Inode][]*namespacepb.NameSpan
}

func (c *Client) newPastAccessChecker() pastAccessChecker {
	return pastAccessChecker{c, make(map[ids.Inode][]*namespacepb.NameSpan)}
}

// checkReachable returns EACCES unless the user owns node, or its ancestors were the same
// at instant and the user could search them.
func (p pastAccessChecker) checkReachable(ctx context.Context, node treeNode, instant namespacepb.Instant) error {
	if p.client.isOwnerOrRoot(node.state) {
		return nil
	}
	directory := node.entry.directory
	if node.entry.isDot() {
		directory = node.state.GetInode()
	}
	for {
		state, err := p.client.readPastState(ctx, uint64(directory), instant, namespacepb.AccessExecute)
		if err != nil || directory == p.client.mountRoot || directory == ids.RootInode {
			return err
		}
		spans, err := p.listSpans(ctx, ids.Inode(state.Parent), directory)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(spans, func(span *namespacepb.NameSpan) bool { return span.Contains(instant) }) {
			return syscall.EACCES
		}
		directory = ids.Inode(state.Parent)
	}
}

func (p pastAccessChecker) listSpans(ctx context.Context, parent, child ids.Inode) ([]*namespacepb.NameSpan, error) {
	if spans, isCached := p.spans[child]; isCached {
		return spans, nil
	}
	// The user may be allowed to search parent but not to list it.
	history, err := p.client.WithUser(User{}).readDirectoryHistory(ctx, entryName{directory: parent})
	if err != nil {
		return nil, err
	}
	isOther := func(span *namespacepb.NameSpan) bool { return span.Entry.Inode != uint64(child) }
	p.spans[child] = slices.DeleteFunc(slices.Concat(history.endedSpans, history.openSpans), isOther)
	return p.spans[child], nil
}

// filterReachableRevisions keeps the former revisions that the user could reach when they ended.
func (c *Client) filterReachableRevisions(ctx context.Context, revisions []Revision) (reachable []Revision, _ error) {
	checker := c.newPastAccessChecker()
	for _, revision := range revisions {
		if err := checker.checkReachable(ctx, revision.node, revision.end.GetPrevious()); err == nil {
			reachable = append(reachable, revision)
		} else if !errors.Is(err, syscall.EACCES) && !errors.Is(err, ErrHistoryIncomplete) {
			return nil, err
		}
	}
	return reachable, nil
}

// wasListable reports whether the user certainly could list directory at instant.
func (c *Client) wasListable(ctx context.Context, directory ids.Inode, instant namespacepb.Instant) bool {
	state, err := c.readPastState(ctx, uint64(directory), instant, namespacepb.AccessRead)
	node := treeNode{entry: entryName{directory, "."}, state: state}
	return err == nil && c.newPastAccessChecker().checkReachable(ctx, node, instant) == nil
}
