package clone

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
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// creationSet has what one copy has created, and may therefore discard.
type creationSet struct {
	sync.Mutex
	inodes map[ids.Inode]bool
	// uncertainEntries has the names whose creation has an unknown outcome.
	uncertainEntries map[treeclient.EntryName]bool
}

// CreateInode is Client.CreateEntry for an inode that DiscardEntry may remove.
func (t *Copier) CreateInode(
	ctx context.Context, entry treeclient.EntryName, create *namespacepb.Create,
) (metaclient.State, error) {
	create.IsCopy = true
	result, err := t.Client.CreateEntry(ctx, entry, create)
	t.created.Lock()
	defer t.created.Unlock()
	if err == nil {
		t.created.inodes[result.ToState().GetInode()] = true
	} else if !fserr.Is(err, fserr.POSIX) {
		t.created.uncertainEntries[entry] = true
	}
	return result.ToState(), err
}

// PublishEntry calls build with a temporary name beside entry, and then renames
// the result to entry, unless that exists.
//
// An incomplete copy must never have the final name. A later restore would skip
// it, or after its removal would take it for the newest revision.
func (t *Copier) PublishEntry(
	ctx context.Context, entry treeclient.EntryName, build func(temporary treeclient.EntryName) error,
) error {
	if _, err := t.Client.LookupEntry(ctx, entry); !errors.Is(err, syscall.ENOENT) {
		return cmp.Or[error](err, syscall.EEXIST)
	}
	return t.BuildAndRename(ctx, entry, false, build)
}

// BuildAndRename is PublishEntry that can replace entry.
func (t *Copier) BuildAndRename(
	ctx context.Context, entry treeclient.EntryName, mayReplace bool, build func(temporary treeclient.EntryName) error,
) error {
	temporary := treeclient.EntryName{Directory: entry.Directory, Name: namespacepb.NewTemporaryName()}
	err := build(temporary)
	if err == nil {
		err = t.Client.RenameEntry(ctx, temporary, entry, mayReplace)
	}
	if err != nil {
		_ = t.DiscardEntry(context.WithoutCancel(ctx), temporary) // A failure only leaves the temporary name.
	}
	return err
}

// ErrDiscardFailed ends a restore, whose tree would otherwise be published with an incomplete file.
var ErrDiscardFailed = errors.New("an incomplete copy could not be removed")

// DiscardEntry removes what the copy has created at and below entry. Anything that was moved
// there stays, with its ancestors.
func (t *Copier) DiscardEntry(ctx context.Context, entry treeclient.EntryName) error {
	state, err := t.Client.LookupEntry(ctx, entry)
	if err == nil {
		err = t.discardTree(ctx, treeclient.Node{Entry: entry, State: state})
	}
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("%w: %w", ErrDiscardFailed, err)
	}
	return nil
}

func (t *Copier) discardTree(ctx context.Context, node treeclient.Node) error {
	t.created.Lock()
	isCreated := t.created.inodes[node.State.GetInode()] || t.created.uncertainEntries[node.Entry]
	t.created.Unlock()
	if !isCreated {
		return nil
	}
	c := t.Client
	if node.State.IsDirectory() && node.State.Attributes.Mode&0o700 != 0o700 {
		changes := &namespacepb.AttributeChanges{Mode: new(uint32(0o700))}
		result, err := c.Meta.SetAttributes(ctx, c.Caller, node.State.GetInode(), changes)
		if err != nil {
			return err
		}
		node.State = result.ToState()
	}
	err := t.VisitChildren(ctx, node, t.discardTree)
	if err == nil {
		_, err = c.Meta.Remove(ctx, c.Caller, &namespacepb.Remove{
			Directory: uint64(node.Entry.Directory), Name: []byte(node.Entry.Name),
			IsDirectory: node.State.IsDirectory(),
			Remover:     &namespacepb.Remover{ProcessId: namespacepb.DiscardProcessID},
		})
	}
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTEMPTY) {
		return nil
	}
	return err
}
