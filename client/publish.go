package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// creationSet has what one copy has created, and may therefore discard.
type creationSet struct {
	sync.Mutex
	inodes map[ids.Inode]bool
	// uncertainEntries has the names whose creation has an unknown outcome.
	uncertainEntries map[entryName]bool
}

// createInode is Client.createEntry for an inode that discardEntry may remove.
func (t *treeCopy) createInode(
	ctx context.Context, entry entryName, create *namespacepb.Create,
) (metaclient.State, error) {
	create.IsCopy = true
	result, err := t.client.createEntry(ctx, entry, create)
	t.created.Lock()
	defer t.created.Unlock()
	if err == nil {
		t.created.inodes[result.ToState().GetInode()] = true
	} else if !fserr.Is(err, fserr.POSIX) {
		t.created.uncertainEntries[entry] = true
	}
	return result.ToState(), err
}

// publishEntry calls build with a temporary name beside entry, and then renames
// the result to entry, unless that exists.
//
// An incomplete copy must never have the final name. A later restore would skip
// it, or after its removal would take it for the newest revision.
func (t *treeCopy) publishEntry(ctx context.Context, entry entryName, build func(temporary entryName) error) error {
	if _, err := t.client.lookupEntry(ctx, entry); !errors.Is(err, syscall.ENOENT) {
		return cmp.Or[error](err, syscall.EEXIST)
	}
	return t.buildAndRename(ctx, entry, false, build)
}

func (t *treeCopy) buildAndRename(
	ctx context.Context, entry entryName, mayReplace bool, build func(temporary entryName) error,
) error {
	temporary := entryName{entry.directory, namespacepb.NewTemporaryName()}
	err := build(temporary)
	if err == nil {
		err = t.client.renameEntry(ctx, temporary, entry, mayReplace)
	}
	if err != nil {
		_ = t.discardEntry(context.WithoutCancel(ctx), temporary) // A failure only leaves the temporary name.
	}
	return err
}

func (c *Client) renameEntry(ctx context.Context, source, destination entryName, mayReplace bool) error {
	_, err := c.meta.Rename(ctx, c.caller, &namespacepb.Rename{
		SourceDirectory: uint64(source.directory), SourceName: []byte(source.name),
		DestinationDirectory: uint64(destination.directory), DestinationName: []byte(destination.name),
		NoReplace: !mayReplace,
	})
	return err
}

// errDiscardFailed ends a restore, whose tree would otherwise be published with an incomplete file.
var errDiscardFailed = errors.New("an incomplete copy could not be removed")

// discardEntry removes what the copy has created at and below entry. Anything that was moved
// there stays, with its ancestors.
func (t *treeCopy) discardEntry(ctx context.Context, entry entryName) error {
	state, err := t.client.lookupEntry(ctx, entry)
	if err == nil {
		err = t.discardTree(ctx, treeNode{entry: entry, state: state})
	}
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("%w: %w", errDiscardFailed, err)
	}
	return nil
}

func (t *treeCopy) discardTree(ctx context.Context, node treeNode) error {
	t.created.Lock()
	isCreated := t.created.inodes[node.state.GetInode()] || t.created.uncertainEntries[node.entry]
	t.created.Unlock()
	if !isCreated {
		return nil
	}
	c := t.client
	if node.state.IsDirectory() && node.state.Attributes.Mode&0o700 != 0o700 {
		changes := &namespacepb.AttributeChanges{Mode: new(uint32(0o700))}
		result, err := c.meta.SetAttributes(ctx, c.caller, node.state.GetInode(), changes)
		if err != nil {
			return err
		}
		node.state = result.ToState()
	}
	err := t.visitChildren(ctx, node, t.discardTree)
	if err == nil {
		_, err = c.meta.Remove(ctx, c.caller, &namespacepb.Remove{
			Directory: uint64(node.entry.directory), Name: []byte(node.entry.name),
			IsDirectory: node.state.IsDirectory(),
			Remover:     &namespacepb.Remover{ProcessId: namespacepb.DiscardProcessID},
		})
	}
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTEMPTY) {
		return nil
	}
	return err
}
