package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// BindDirectory is for Vulcan's file commands. It returns a client that resolves path, and the paths that begin
// with it, from the directory that path names now. The result is not valid for other paths.
func (c *Client) BindDirectory(ctx context.Context, path string) (*Client, error) {
	directory, err := c.tree.ResolvePath(ctx, path+"/.", treeclient.FollowLink)
	if err != nil {
		return nil, treeclient.WrapPathError("open", path, err)
	}
	bound := c.derive()
	bound.tree.Root = treeclient.Root{Inode: directory.GetInode(), Prefix: strings.TrimRight(path, "/")}
	return bound, nil
}

// Confine returns a client whose paths start at the directory that path names now, even after its rename, and
// cannot leave it. As with os.Root, ".." above that directory and absolute symbolic links fail, with EACCES.
func (c *Client) Confine(ctx context.Context, path string) (*Client, error) {
	confined, err := c.BindDirectory(ctx, path)
	if err == nil {
		confined.tree.Root.Prefix, confined.tree.Root.IsConfined = "", true
	}
	return confined, err
}

// BindEntry is BindDirectory for the inode of any type that a listing has shown at path, even if it has been renamed
// within its directory since. If it has been removed, it binds what path names now. It also returns the inode's
// current attributes.
func (c *Client) BindEntry(ctx context.Context, path string, listed *Attributes) (*Client, fs.FileInfo, error) {
	state, err := c.findListedEntry(ctx, path, listed)
	if err != nil {
		return nil, nil, treeclient.WrapPathError("open", path, err)
	}
	bound := c.derive()
	bound.tree.Root = treeclient.Root{Inode: state.GetInode(), Prefix: path}
	if !state.IsDirectory() {
		bound.tree.Root.File = &state
	}
	return bound, describeState(path, state), nil
}

// findListedEntry follows inode into no other directory, which the caller might not be permitted to search.
func (c *Client) findListedEntry(ctx context.Context, path string, listed *Attributes) (metaclient.State, error) {
	inode := ids.Inode(listed.Inode)
	named, namedErr := c.tree.ResolveCurrentState(ctx, path, treeclient.NoFollowLink)
	if namedErr == nil && named.GetInode() == inode {
		return named, nil
	}
	state, isRemoved, err := c.readListedInode(ctx, path, listed)
	if isRemoved || err != nil {
		return named, cmp.Or(err, namedErr)
	}
	entries, err := c.ReadDir(ctx, path[:strings.LastIndexByte(path, '/')+1]+".")
	if treeclient.IgnoreRemoval(err) != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		info, err := entry.Info()
		return err == nil && ids.Inode(info.Sys().(*Attributes).Inode) == inode
	}) {
		return state, err
	}
	// A link that was renamed before the first read may have been removed before ReadDir.
	if _, isRemoved, err = c.readListedInode(ctx, path, listed); isRemoved || err != nil {
		return named, cmp.Or(err, namedErr)
	}
	return named, cmp.Or(
		treeclient.IgnoreRemoval(namedErr), errors.New("the entry has left its directory since it was listed"),
	)
}

// readListedInode returns the state of an inode that path no longer names, and whether that link was removed.
func (c *Client) readListedInode(
	ctx context.Context, path string, listed *Attributes,
) (state metaclient.State, isRemoved bool, err error) {
	inode := ids.Inode(listed.Inode)
	state, err = c.tree.Meta.GetState(ctx, inode)
	if errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.LinkCount == 0 {
		return state, true, nil
	}
	if err != nil {
		return state, false, err
	}
	// A link elsewhere followed by an unlink is a move, and keeps the link count. With an equal ctime,
	// the listing has read the attributes after the name ended.
	if state.Attributes.LinkCount < listed.LinkCount || state.Attributes.CtimeNs == listed.ChangeTime.UnixNano() {
		isRemoved, err = c.isLinkRemoved(ctx, path, inode)
	}
	return state, isRemoved, err
}

// isLinkRemoved reports whether the retained history shows that the link to inode at path was removed or
// replaced, possibly after renames within its directory.
func (c *Client) isLinkRemoved(ctx context.Context, path string, inode ids.Inode) (bool, error) {
	entry, err := c.tree.ResolveEntryName(ctx, path, syscall.EINVAL)
	if err != nil {
		return false, treeclient.IgnoreRemoval(err)
	}
	directory, err := history.ReadDirectory(ctx, c.tree, entry)
	var last *namespacepb.NameSpan
	for _, span := range directory.EndedSpans {
		if ids.Inode(span.Entry.Inode) == inode {
			last = span
		}
	}
	if last.GetCause() == namespacepb.EndCause_END_CAUSE_RENAMED {
		directory, err = history.ReadDirectory(ctx, c.tree, treeclient.EntryName{Directory: entry.Directory})
		last = directory.FollowRenames(last)
	}
	if errors.Is(err, ErrHistoryIncomplete) {
		return false, nil
	}
	return last != nil, err
}
