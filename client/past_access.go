package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// pastEntry is a present or former name of an inode.
type pastEntry struct {
	// directory is 0 if the inode was reached as "." or "..". Only span.Entry is then set.
	directory ids.Inode
	span      *namespacepb.NameSpan
}

func newDotEntry(directory ids.Inode) pastEntry {
	entry := &namespacepb.Entry{Inode: uint64(directory), Type: syscall.S_IFDIR}
	return pastEntry{span: &namespacepb.NameSpan{Entry: entry}}
}

func (e pastEntry) getInode() ids.Inode {
	return ids.Inode(e.span.Entry.Inode)
}

// pastAccessChecker is the only source of past states for one History or Restore. It returns a state if:
//
//   - the inode's permissions allow the access, both at that instant and last;
//   - its ancestors at that instant were searchable, and included the client's root;
//   - the same holds for its last ancestors.
//
// A file records no parent, and a directory only its last one. A state from before a move is only for the
// inode's owner and root. It is refused if no entry leads to the directory that had the inode then.
type pastAccessChecker struct {
	client *Client
	// listTreeInodes, if not nil, returns the result of listLastNames for the tree that is restored.
	listTreeInodes func() (map[ids.Inode]bool, error)
	// listReachableInodes is set with listTreeInodes, and searches outward from the same tree.
	listReachableInodes func() (map[ids.Inode]struct{}, error)
	// pathEntries has the entries that the path of listRevisions has named, by their inodes.
	pathEntries map[ids.Inode][]pathEntry

	mu struct {
		sync.Mutex
		// directoryNames has the entries through which each directory was reached.
		directoryNames map[ids.Inode][]pastEntry
		// spanListings returns the spans of a directory by their inodes.
		spanListings    map[ids.Inode]func() (map[uint64][]*namespacepb.NameSpan, error)
		pastDirectories map[ids.Inode]pastDirectory
		isReachable     map[ids.Inode]bool
	}
}

// pastDirectory is the state of a directory at instant.
type pastDirectory struct {
	metaclient.PastState
	instant namespacepb.Instant
}

func (c *Client) newPastAccessChecker() *pastAccessChecker {
	p := &pastAccessChecker{client: c}
	p.mu.directoryNames = make(map[ids.Inode][]pastEntry)
	p.mu.spanListings = make(map[ids.Inode]func() (map[uint64][]*namespacepb.NameSpan, error))
	p.mu.pastDirectories = make(map[ids.Inode]pastDirectory)
	p.mu.isReachable = make(map[ids.Inode]bool)
	return p
}

func (c *Client) isOwnerOrRoot(state metaclient.State) bool {
	return c.caller.Uid == 0 || c.caller.Uid == state.Attributes.Uid
}

// readPastState returns the inode of entry as it was at instant, or EACCES. A file's version is at
// least minVersion.
func (p *pastAccessChecker) readPastState(
	ctx context.Context, entry pastEntry, instant namespacepb.Instant, minVersion uint64, access namespacepb.Access,
) (metaclient.State, error) {
	c := p.client
	p.recordDirectoryName(entry)
	past, err := c.meta.GetPastState(ctx, entry.getInode(), instant, minVersion)
	if err != nil || c.caller.Uid == 0 && c.root.inode == ids.RootInode {
		return past.State, convertReclaimed(err)
	}
	last, err := c.meta.GetState(ctx, entry.getInode())
	if err != nil {
		return metaclient.State{}, convertReclaimed(err)
	}
	if past.IsOverwritten && !c.isOwnerOrRoot(last) {
		return metaclient.State{}, syscall.EACCES
	}
	isOwner := c.isOwnerOrRoot(past.State) && c.isOwnerOrRoot(last)
	if err := cmp.Or(c.checkAccess(past.State, access), c.checkAccess(last, access),
		p.checkPastAncestors(ctx, entry, last, instant, isOwner), p.checkLastAncestors(ctx, entry, last, isOwner),
	); err != nil {
		return metaclient.State{}, convertReclaimed(err)
	}
	// Extended attributes have no history, and may have been set in a directory that the user cannot reach.
	if entry.span.EndNs != 0 && past.XattrSetNs > entry.span.EndNs && !last.IsDirectory() {
		if err = p.checkLastNameInTree(last); errors.Is(err, syscall.EACCES) {
			past.Attributes.XattrCount, err = 0, nil
		}
	}
	return past.State, err
}

// recordDirectoryName makes the parent of a directory known for the span of entry.
func (p *pastAccessChecker) recordDirectoryName(entry pastEntry) {
	if entry.directory != 0 && entry.span.Entry.IsDirectory() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.mu.directoryNames[entry.getInode()] = append(p.mu.directoryNames[entry.getInode()], entry)
	}
}

// checkPastAncestors checks the ancestors that the inode of entry, whose last state is last, had at instant.
func (p *pastAccessChecker) checkPastAncestors(
	ctx context.Context, entry pastEntry, last metaclient.State, instant namespacepb.Instant, isOwner bool,
) error {
	c := p.client
	isInsideRoot := c.root.inode == ids.RootInode
	for child := last; ; {
		inode := child.GetInode()
		isInsideRoot = isInsideRoot || inode == c.root.inode
		if inode == c.mountRoot || inode == ids.RootInode || isInsideRoot && c.caller.Uid == 0 {
			return denyUnless(isInsideRoot)
		}
		parent, err := p.findPastParent(ctx, entry, child, instant, isOwner)
		if err == nil && parent == 0 {
			return syscall.EACCES
		}
		if err == nil {
			child, err = p.readPastDirectory(ctx, parent, instant)
		}
		if errors.Is(err, syscall.EACCES) {
			// Only a scope refuses these reads. Like a mount of a subdirectory, it starts at inode.
			return nil
		} else if err != nil {
			return err
		}
		if err := c.checkAccess(child, namespacepb.AccessExecute); err != nil {
			return err
		}
	}
}

func denyUnless(isAllowed bool) error {
	if !isAllowed {
		return syscall.EACCES
	}
	return nil
}

// findPastParent returns a directory that had child at instant, or 0 if none is known. entry is a name
// of child unless that is a directory. followsMoves extends the search to the directories that child came from.
func (p *pastAccessChecker) findPastParent(
	ctx context.Context, entry pastEntry, child metaclient.State, instant namespacepb.Instant, followsMoves bool,
) (ids.Inode, error) {
	names, candidate := []pastEntry{entry}, entry.directory
	if child.IsDirectory() {
		p.mu.Lock()
		names, candidate = p.mu.directoryNames[child.GetInode()], ids.Inode(child.Parent)
		p.mu.Unlock()
	}
	for _, name := range names {
		if name.span.Contains(instant) {
			return name.directory, nil
		}
	}
	candidates := []ids.Inode{candidate}
	for _, former := range p.pathEntries[child.GetInode()] {
		if followsMoves && !slices.Contains(candidates, former.directory) {
			candidates = append(candidates, former.directory)
		}
	}
	return p.findEntry(ctx, child.GetInode(), candidates, followsMoves, func(name pastEntry) (bool, error) {
		return name.span.Contains(instant), nil
	})
}

// findEntry returns the first of directories that has a matching entry of inode, or 0. followsSources extends the
// search to the directories from which inode was moved or linked to these.
func (p *pastAccessChecker) findEntry(
	ctx context.Context, inode ids.Inode, directories []ids.Inode, followsSources bool,
	isMatch func(pastEntry) (bool, error),
) (ids.Inode, error) {
	for index := 0; index < len(directories); index++ {
		spans, err := p.listSpansByInode(ctx, directories[index])
		if err != nil && (index == 0 || !isEndOfAncestors(err)) {
			return 0, err
		}
		for _, span := range spans[uint64(inode)] {
			if isFound, err := isMatch(pastEntry{directories[index], span}); isFound || err != nil {
				return directories[index], err
			}
			source := ids.Inode(span.SourceDirectory)
			if followsSources && source != 0 && !slices.Contains(directories, source) {
				directories = append(directories, source)
			}
		}
	}
	return 0, nil
}

func (p *pastAccessChecker) listSpansByInode(
	ctx context.Context, directory ids.Inode,
) (map[uint64][]*namespacepb.NameSpan, error) {
	p.mu.Lock()
	list := p.mu.spanListings[directory]
	if list == nil {
		list = sync.OnceValues(func() (map[uint64][]*namespacepb.NameSpan, error) {
			// The user may be allowed to search directory but not to list it.
			history, err := p.client.WithUser(User{}).readDirectoryHistory(ctx, entryName{directory: directory})
			spans := make(map[uint64][]*namespacepb.NameSpan)
			for _, span := range history.listSpans() {
				spans[span.Entry.Inode] = append(spans[span.Entry.Inode], span)
			}
			return spans, err
		})
		p.mu.spanListings[directory] = list
	}
	p.mu.Unlock()
	return list()
}

// readPastDirectory returns a state that has the permissions of directory at instant.
func (p *pastAccessChecker) readPastDirectory(
	ctx context.Context, directory ids.Inode, instant namespacepb.Instant,
) (metaclient.State, error) {
	p.mu.Lock()
	cached, isCached := p.mu.pastDirectories[directory]
	p.mu.Unlock()
	if isCached && (instant == cached.instant ||
		cached.instant.Before(instant) && instant.Before(namespacepb.Instant{TimeNs: cached.PermissionsEndNs})) {
		return cached.State, nil
	}
	past, err := p.client.meta.GetPastState(ctx, directory, instant, 0)
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.mu.pastDirectories[directory] = pastDirectory{past, instant}
	}
	return past.State, err
}

// checkLastAncestors checks the ancestors that the inode of entry has now, or had at its deletion.
func (p *pastAccessChecker) checkLastAncestors(
	ctx context.Context, entry pastEntry, last metaclient.State, isOwner bool,
) error {
	switch {
	case last.GetInode() == p.client.root.inode:
		return nil
	case last.IsDirectory():
		return p.checkReachable(ctx, ids.Inode(last.Parent))
	}
	isDeleted := last.Attributes.LinkCount == 0
	if isOwner || entry.span.EndNs == 0 || isDeleted && entry.span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
		return p.checkReachable(ctx, entry.directory)
	}
	if err := p.checkLastNameInTree(last); !errors.Is(err, syscall.EACCES) || isDeleted || p.listTreeInodes == nil {
		return err
	}
	return p.checkNameOutsideTree(ctx, entry)
}

// checkNameOutsideTree returns EACCES unless the search finds a name of the file of entry that the user can reach.
// It begins in the directories that the file came from.
func (p *pastAccessChecker) checkNameOutsideTree(ctx context.Context, entry pastEntry) error {
	isReachableName := func(name pastEntry) (bool, error) {
		if name.span.EndNs != 0 {
			return false, nil
		}
		err := p.checkReachable(ctx, name.directory)
		return err == nil, ignoreUnreachable(err)
	}
	directory, err := p.findEntry(ctx, entry.getInode(), []ids.Inode{entry.directory}, true, isReachableName)
	if directory != 0 || err != nil {
		return err
	}
	inodes, err := p.listReachableInodes()
	if _, isReachable := inodes[entry.getInode()]; isReachable || err == nil {
		return denyUnless(isReachable)
	}
	return err
}

// checkLastNameInTree returns EACCES unless the file last is in the restored tree, or was deleted from it.
func (p *pastAccessChecker) checkLastNameInTree(last metaclient.State) error {
	if p.listTreeInodes == nil {
		return syscall.EACCES
	}
	inodes, err := p.listTreeInodes()
	isLinked, isInTree := inodes[last.GetInode()]
	return cmp.Or(err, denyUnless(isLinked || isInTree && last.Attributes.LinkCount == 0))
}

// checkReachable checks that the user can search directory and its last ancestors, up to the client's root.
func (p *pastAccessChecker) checkReachable(ctx context.Context, directory ids.Inode) error {
	p.mu.Lock()
	isReachable := p.mu.isReachable[directory]
	p.mu.Unlock()
	if isReachable {
		return nil
	}
	state, err := p.client.meta.GetState(ctx, directory)
	if err != nil {
		return err
	}
	err = p.client.checkAccess(state, namespacepb.AccessExecute)
	switch {
	case err != nil || directory == p.client.root.inode:
	case directory == ids.RootInode:
		err = syscall.EACCES
	default:
		err = p.checkReachable(ctx, ids.Inode(state.Parent))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.isReachable[directory] = err == nil
	return err
}

// listLastNames returns the inodes that have a name in the part of a tree that the user can list, with
// the value true, and those that only had one that was deleted, with false.
func (w *treeWalk) listLastNames(ctx context.Context, root ids.Inode) (map[ids.Inode]bool, error) {
	isLinked := make(map[ids.Inode]bool)
	err := w.visitHistories(ctx, root, func(_ ids.Inode, _ *treePath, history directoryHistory) {
		for _, span := range history.listSpans() {
			if inode := ids.Inode(span.Entry.Inode); span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
				isLinked[inode] = isLinked[inode] || span.EndNs == 0
			}
		}
	})
	return isLinked, err
}
