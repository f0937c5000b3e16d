package treeclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// Root is the directory at which a client's paths start, and which they cannot leave.
type Root struct {
	Inode ids.Inode
	// Prefix is the path of the directory, without a trailing slash.
	Prefix string
	// File is set if BindEntry has bound an inode that is not a directory.
	File *metaclient.State
	// IsConfined makes ".." in the root and absolute symbolic links fail with EACCES.
	IsConfined bool
}

// cutPrefix returns the part of an absolute path below the root, and whether path is inside the root.
func (r Root) cutPrefix(path string) (_ string, isInside bool) {
	rest, hasPrefix := strings.CutPrefix(path, r.Prefix)
	return rest, hasPrefix && (rest == "" || rest[0] == '/')
}

// maxSymlinkCount is the number of symbolic links that Linux follows in a path.
const maxSymlinkCount = 40

// LinkPolicy selects what a symbolic link in the last component resolves to.
type LinkPolicy bool

// The values of LinkPolicy.
const (
	FollowLink   LinkPolicy = true
	NoFollowLink LinkPolicy = false
)

// EntryName identifies a directory entry, which need not exist.
type EntryName struct {
	Directory ids.Inode
	Name      string
}

// IsDot reports whether the name is "." or "..", which are not stored entries.
func (e EntryName) IsDot() bool {
	return e.Name == "." || e.Name == ".."
}

// PathWalk is the state of one path resolution.
type PathWalk struct {
	Client *Client
	// Lookup resolves the components before the last.
	Lookup func(context.Context, EntryName) (metaclient.State, error)
	// Directories leads from the root to the current directory.
	Directories []ids.Inode
	// Components holds what remains of the path. It is never empty.
	Components   []string
	symlinkCount int
}

// NewPathWalk returns a walk that has resolved no component of path.
func (c *Client) NewPathWalk(path string) *PathWalk {
	path, _ = c.Root.cutPrefix(path)
	return &PathWalk{
		Client: c, Lookup: c.LookupEntry, Directories: append(make([]ids.Inode, 0, 8), c.Root.Inode),
		Components: splitPath(path),
	}
}

// splitPath returns at least one component. A trailing slash becomes ".", which
// requires a directory.
func splitPath(path string) []string {
	components := strings.Split(path, "/")
	if last := len(components) - 1; components[last] == "" {
		components[last] = "."
	}
	return slices.DeleteFunc(components, func(component string) bool { return component == "" })
}

// LookupEntry returns the inode of entry, if the user may search its directory.
func (c *Client) LookupEntry(ctx context.Context, entry EntryName) (metaclient.State, error) {
	return c.Meta.Lookup(ctx, c.Caller, entry.Directory, entry.Name)
}

// GetDirectory returns the directory that the walk has reached.
func (w *PathWalk) GetDirectory() ids.Inode {
	return w.Directories[len(w.Directories)-1]
}

// WalkToLastComponent resolves every component but the last.
func (w *PathWalk) WalkToLastComponent(ctx context.Context) (EntryName, error) {
	for {
		entry := EntryName{w.GetDirectory(), w.Components[0]}
		if entry.Name == ".." && len(w.Directories) == 1 && w.Client.Root.IsConfined {
			return EntryName{}, syscall.EACCES
		}
		if len(w.Components) == 1 {
			return entry, nil
		}
		if entry.IsDot() {
			w.StepOverDot(entry.Name)
			w.Components = w.Components[1:]
			continue
		}
		state, err := w.Lookup(ctx, entry)
		switch {
		case err != nil:
		case state.IsDirectory():
			w.Directories = append(w.Directories, state.GetInode())
			w.Components = w.Components[1:]
		case IsSymlink(state):
			err = w.ExpandSymlink(state)
		default:
			err = syscall.ENOTDIR
		}
		if err != nil {
			return EntryName{}, err
		}
	}
}

// StepOverDot applies the component "." or "..".
func (w *PathWalk) StepOverDot(name string) {
	if name == ".." && len(w.Directories) > 1 {
		w.Directories = w.Directories[:len(w.Directories)-1]
	}
}

// ExpandSymlink replaces the current component with the link's target.
func (w *PathWalk) ExpandSymlink(link metaclient.State) error {
	if w.symlinkCount++; w.symlinkCount > maxSymlinkCount {
		return syscall.ELOOP
	}
	target := string(link.SymlinkTarget)
	if strings.HasPrefix(target, "/") {
		if w.Client.Root.IsConfined {
			return syscall.EACCES
		}
		var isInside bool
		if target, isInside = w.Client.Root.cutPrefix(target); !isInside {
			return syscall.EXDEV
		}
		w.Directories = w.Directories[:1]
	}
	w.Components = append(splitPath(target), w.Components[1:]...)
	return nil
}

// WalkToEnd resolves the whole path. readLast reads or creates the last entry.
func (w *PathWalk) WalkToEnd(
	ctx context.Context, policy LinkPolicy, readLast func(context.Context, EntryName) (metaclient.State, error),
) (metaclient.State, error) {
	for {
		entry, err := w.WalkToLastComponent(ctx)
		if err != nil {
			return metaclient.State{}, err
		}
		if entry.IsDot() {
			w.StepOverDot(entry.Name)
			return w.Client.Meta.GetDirectoryPermissions(ctx, w.GetDirectory())
		}
		state, err := readLast(ctx, entry)
		if err == nil && state.GetAttributes().GetHasPendingSave() {
			return w.Client.Files.WaitForAnnouncedSave(ctx, state)
		}
		if err != nil || policy == NoFollowLink || !IsSymlink(state) {
			return state, err
		}
		if err := w.ExpandSymlink(state); err != nil {
			return metaclient.State{}, err
		}
	}
}

// ResolvePath returns the inode at path. A directory may come from the lease cache.
func (c *Client) ResolvePath(ctx context.Context, path string, policy LinkPolicy) (metaclient.State, error) {
	if path == "" {
		return metaclient.State{}, syscall.ENOENT
	}
	if c.Root.File != nil {
		return *c.Root.File, nil
	}
	return c.NewPathWalk(path).WalkToEnd(ctx, policy, c.LookupEntry)
}

// ResolveCurrentState is ResolvePath with all attributes current.
func (c *Client) ResolveCurrentState(ctx context.Context, path string, policy LinkPolicy) (metaclient.State, error) {
	for {
		state, err := c.ResolvePath(ctx, path, policy)
		if err != nil || !state.IsPartial && !state.Attributes.IsSplit() {
			return state, err
		}
		// A directory that was removed between the two reads may have been replaced.
		if state, err = c.Meta.GetState(ctx, state.GetInode()); err != nil || state.Attributes.LinkCount > 0 {
			return state, err
		}
		if state.GetInode() == c.Root.Inode {
			return metaclient.State{}, syscall.ENOENT
		}
	}
}

// ResolveEntryName returns the entry that an operation on path creates, removes
// or renames. It fails with dotErrno for the root and for a path that ends in "."
// or "..", and with ENOTDIR if a trailing slash follows anything but a directory.
func (c *Client) ResolveEntryName(ctx context.Context, path string, dotErrno syscall.Errno) (EntryName, error) {
	if path == "" {
		return EntryName{}, syscall.ENOENT
	}
	entry, err := c.NewPathWalk(strings.TrimRight(path, "/")).WalkToLastComponent(ctx)
	if err == nil && entry.IsDot() {
		err = dotErrno
	}
	if err == nil && strings.HasSuffix(path, "/") {
		err = c.CheckDirectoryOrAbsent(ctx, entry)
	}
	return entry, err
}

// ResolveNewEntryName is ResolveEntryName for an inode to be created at path.
func (c *Client) ResolveNewEntryName(ctx context.Context, path string, isDirectory bool) (EntryName, error) {
	trimmed := strings.TrimRight(path, "/")
	entry, err := c.ResolveEntryName(ctx, cmp.Or(trimmed, path), syscall.EEXIST)
	if err == nil && trimmed != path && !isDirectory {
		_, err = c.LookupEntry(ctx, entry)
		err = cmp.Or[error](err, syscall.EEXIST)
	}
	return entry, err
}

// CheckDirectoryOrAbsent fails with ENOTDIR unless entry is absent or a directory.
func (c *Client) CheckDirectoryOrAbsent(ctx context.Context, entry EntryName) error {
	switch state, err := c.LookupEntry(ctx, entry); {
	case errors.Is(err, syscall.ENOENT):
		return nil
	case err == nil && !state.IsDirectory():
		return syscall.ENOTDIR
	default:
		return err
	}
}
