package treeclient

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/partition"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Node is an inode and the entry through which it was reached.
type Node struct {
	// Path serves error messages and reports only.
	Path  *Path
	Entry EntryName
	State metaclient.State
	// WithheldMode has the permission bits that a copy of the inode must not get.
	WithheldMode uint32
}

// GetChild returns the entry name in the directory n, without a state.
func (n Node) GetChild(name string) Node {
	return Node{Path: n.Path.JoinName(name), Entry: EntryName{n.State.GetInode(), name}}
}

// DirectoryReader pages through a directory in name order.
type DirectoryReader struct {
	Client    *Client
	Path      *Path
	Directory ids.Inode
	// listing is set if the directory has more than one page or partition. nextIndex is the position in it.
	listing   *partition.PackedListing
	nextIndex int
	// Unread has the entries of the latest page that File.ReadDir has not returned.
	Unread  []Node
	IsAtEnd bool
	// IsSearchable is the user's execute permission as of the first page.
	IsSearchable bool
}

func (r *DirectoryReader) fetchPage(ctx context.Context, maxCount int) (metaclient.DirectoryPage, error) {
	c := r.Client
	if r.listing == nil {
		page, err := c.Meta.ReadDirectory(ctx, &namespacepb.ReadDirectoryRequest{
			Directory: uint64(r.Directory), WithStates: true, Caller: c.Caller,
			Limit: uint32(min(maxCount, namespacepb.MaxPageEntries)),
		})
		if err != nil {
			return page, err
		}
		r.IsSearchable = c.Caller.HasAccess(page.Directory.GetAttributes(), namespacepb.AccessExecute)
		if page.IsWholeListing() {
			return page, nil
		}
		if r.listing, err = c.Meta.ReadWholeListing(ctx, uint64(r.Directory)); err != nil {
			return page, err
		}
	}
	return c.Meta.ReadListedStates(ctx, r.listing, r.nextIndex, maxCount)
}

// ReadPage returns the next entries. All pages together have each concurrent rename entirely or not at all.
func (r *DirectoryReader) ReadPage(ctx context.Context) ([]Node, error) {
	nodes, _, err := r.ReadLimitedPage(ctx, namespacepb.MaxPageEntries)
	return nodes, err
}

// ReadLimitedPage is ReadPage for at most maxCount entries.
func (r *DirectoryReader) ReadLimitedPage(ctx context.Context, maxCount int) (_ []Node, isLast bool, _ error) {
	page, err := r.fetchPage(ctx, maxCount)
	if err != nil {
		return nil, false, err
	}
	nodes := make([]Node, 0, len(page.Entries))
	for _, listed := range page.Entries {
		entry := EntryName{r.Directory, string(listed.Name)}
		state := metaclient.State{InodeState: listed.State, Epoch: page.Epoch}
		if listed.State == nil {
			// The inode was reclaimed after the page was read, perhaps after a replacing rename.
			if state, err = r.Client.LookupEntry(ctx, entry); errors.Is(err, syscall.ENOENT) {
				continue
			} else if err != nil {
				return nil, false, err
			}
		}
		nodes = append(nodes, Node{Path: r.Path.JoinName(entry.Name), Entry: entry, State: state})
	}
	r.IsAtEnd, r.nextIndex = page.End, r.nextIndex+len(page.Entries)
	return nodes, r.IsAtEnd, nil
}

// ReadSearchablePage is ReadLimitedPage that also needs the user's execute permission, unless the directory is empty.
func (r *DirectoryReader) ReadSearchablePage(ctx context.Context, maxCount int) (_ []Node, isLast bool, _ error) {
	nodes, isLast, err := r.ReadLimitedPage(ctx, maxCount)
	if len(nodes) > 0 && !r.IsSearchable {
		return nil, false, syscall.EACCES
	}
	return nodes, isLast, err
}

// Walk is one parallel operation on a tree. It works by inode, so a rename
// or a symbolic link in the tree cannot redirect it.
type Walk struct {
	Client *Client
	Pool   *forkjoin.Pool
}

// NewWalk returns a walk with a pool of its own.
func (c *Client) NewWalk() *Walk {
	return &Walk{Client: c, Pool: forkjoin.NewPool(c.Parallelism)}
}

// VisitChildren calls visit in parallel for the entries of node, if it is a
// directory, and waits for all calls.
func (w *Walk) VisitChildren(
	ctx context.Context, node Node, visit func(context.Context, Node) error,
) error {
	if !node.State.IsDirectory() {
		return nil
	}
	if err := w.Client.CheckAccess(node.State, namespacepb.AccessExecute); err != nil {
		return err
	}
	reader := &DirectoryReader{Client: w.Client, Path: node.Path, Directory: node.State.GetInode()}
	return PageWalk[Node, struct{}]{
		Pool: w.Pool, Path: node.Path, ReadPage: reader.ReadLimitedPage,
		VisitEntry: func(ctx context.Context, child Node) (struct{}, error) { return struct{}{}, visit(ctx, child) },
	}.VisitPages(ctx)
}

// RetryWhileReclaimed calls use with the state of node. A listing does not protect the versions that it
// shows, so if that version is reclaimed, it calls use again with what the entry then names.
func (c *Client) RetryWhileReclaimed(ctx context.Context, node Node, use func(Node) error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := use(node)
		isReclaimed := errors.Is(err, syscall.ESTALE) || fserr.Is(err, fserr.NotFound)
		if !isReclaimed || attemptCount == MaxOpenAttempts || node.Entry.Directory == 0 {
			return err
		}
		if node.State, err = c.LookupEntry(ctx, node.Entry); err != nil {
			return err
		}
	}
}

// MaxOpenAttempts bounds the retries of an open whose version was replaced and
// reclaimed before the client could protect it.
const MaxOpenAttempts = 4

// FindDirectoryPath searches each ancestor of directory for its name.
func (c *Client) FindDirectoryPath(ctx context.Context, directory ids.Inode) (string, error) {
	switch directory {
	case c.Root.Inode:
		return cmp.Or(c.Root.Prefix, "/"), nil
	case ids.RootInode:
		return "", syscall.ENOENT
	}
	state, err := c.Meta.GetState(ctx, directory)
	if err != nil {
		return "", err
	}
	for reader := (&DirectoryReader{Client: c, Directory: ids.Inode(state.Parent)}); !reader.IsAtEnd; {
		siblings, err := reader.ReadPage(ctx)
		if err != nil {
			return "", err
		}
		if index := slices.IndexFunc(siblings, func(node Node) bool {
			return node.State.GetInode() == directory
		}); index >= 0 {
			parentPath, err := c.FindDirectoryPath(ctx, reader.Directory)
			if err != nil {
				return "", err
			}
			return path.Join(parentPath, siblings[index].Entry.Name), nil
		}
	}
	return "", syscall.ENOENT
}

// AddToSet reports whether element was absent.
func AddToSet[Element comparable](set map[Element]struct{}, element Element) bool {
	previousCount := len(set)
	set[element] = struct{}{}
	return len(set) > previousCount
}
