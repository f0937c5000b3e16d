package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Entry is a present or former name of an inode.
type Entry struct {
	// Directory is 0 if the inode was reached as "." or "..". Only span.Entry is then set.
	Directory ids.Inode
	Span      *namespacepb.NameSpan
}

// NewDotEntry returns the entry "." of directory.
func NewDotEntry(directory ids.Inode) Entry {
	entry := &namespacepb.Entry{Inode: uint64(directory), Type: syscall.S_IFDIR}
	return Entry{Span: &namespacepb.NameSpan{Entry: entry}}
}

// GetInode returns the inode that e names.
func (e Entry) GetInode() ids.Inode {
	return ids.Inode(e.Span.Entry.Inode)
}

// AccessChecker is the only source of past states for one History or Restore. It returns a state if:
//
//   - the inode's permissions allow the access, both at that instant and last;
//   - its ancestors at that instant were searchable, and included the client's root;
//   - the same holds for its last ancestors.
//
// A file records no parent, and a directory only its last one. A state from before a move is only for the
// inode's owner and root. It is refused if no entry leads to the directory that had the inode then.
type AccessChecker struct {
	client *treeclient.Client
	// ListTreeInodes, if not nil, returns the result of ListLastNames for the tree that is restored.
	ListTreeInodes func() (map[ids.Inode]bool, error)
	// ListReachableInodes is set with ListTreeInodes, and searches outward from the same tree.
	ListReachableInodes func() (map[ids.Inode]struct{}, error)
	// PathEntries has the entries that the path of ListRevisions has named, by their inodes.
	pathEntries map[ids.Inode][]pathEntry

	mu struct {
		sync.Mutex
		// directoryNames has the entries through which each directory was reached.
		directoryNames map[ids.Inode][]Entry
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

// NewAccessChecker returns a checker for one operation of the user of c.
func NewAccessChecker(c *treeclient.Client) *AccessChecker {
	p := &AccessChecker{client: c}
	p.mu.directoryNames = make(map[ids.Inode][]Entry)
	p.mu.spanListings = make(map[ids.Inode]func() (map[uint64][]*namespacepb.NameSpan, error))
	p.mu.pastDirectories = make(map[ids.Inode]pastDirectory)
	p.mu.isReachable = make(map[ids.Inode]bool)
	return p
}

// ReadPastState returns the inode of entry as it was at instant, or EACCES. A file's version is at
// least minVersion.
func (p *AccessChecker) ReadPastState(
	ctx context.Context, entry Entry, instant namespacepb.Instant, minVersion uint64, access namespacepb.Access,
) (metaclient.State, error) {
	c := p.client
	p.recordDirectoryName(entry)
	past, err := c.Meta.GetPastState(ctx, entry.GetInode(), instant, minVersion)
	if err != nil || c.Caller.Uid == 0 && c.Root.Inode == ids.RootInode {
		return past.State, ConvertReclaimed(err)
	}
	last, err := c.Meta.GetState(ctx, entry.GetInode())
	if err != nil {
		return metaclient.State{}, ConvertReclaimed(err)
	}
	if past.IsOverwritten && !c.IsOwnerOrRoot(last) {
		return metaclient.State{}, syscall.EACCES
	}
	isOwner := c.IsOwnerOrRoot(past.State) && c.IsOwnerOrRoot(last)
	if err := cmp.Or(c.CheckAccess(past.State, access), c.CheckAccess(last, access),
		p.checkPastAncestors(ctx, entry, last, instant, isOwner), p.checkLastAncestors(ctx, entry, last, isOwner),
	); err != nil {
		return metaclient.State{}, ConvertReclaimed(err)
	}
	// Extended attributes have no history, and may have been set in a directory that the user cannot reach.
	if entry.Span.EndNs != 0 && past.XattrSetNs > entry.Span.EndNs && !last.IsDirectory() {
		if err = p.checkLastNameInTree(last); errors.Is(err, syscall.EACCES) {
			past.Attributes.XattrCount, err = 0, nil
		}
	}
	return past.State, err
}

// recordDirectoryName makes the parent of a directory known for the span of entry.
func (p *AccessChecker) recordDirectoryName(entry Entry) {
	if entry.Directory != 0 && entry.Span.Entry.IsDirectory() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.mu.directoryNames[entry.GetInode()] = append(p.mu.directoryNames[entry.GetInode()], entry)
	}
}

// checkPastAncestors checks the ancestors that the inode of entry, whose last state is last, had at instant.
func (p *AccessChecker) checkPastAncestors(
	ctx context.Context, entry Entry, last metaclient.State, instant namespacepb.Instant, isOwner bool,
) error {
	c := p.client
	isInsideRoot := c.Root.Inode == ids.RootInode
	for child := last; ; {
		inode := child.GetInode()
		isInsideRoot = isInsideRoot || inode == c.Root.Inode
		if inode == c.MountRoot || inode == ids.RootInode || isInsideRoot && c.Caller.Uid == 0 {
			return denyUnless(isInsideRoot)
		}
		parent, err := p.FindPastParent(ctx, entry, child, instant, isOwner)
		if err == nil && parent == 0 {
			return syscall.EACCES
		}
		if err == nil {
			child, err = p.ReadPastDirectory(ctx, parent, instant)
		}
		if errors.Is(err, syscall.EACCES) {
			// Only a scope refuses these reads. Like a mount of a subdirectory, it starts at inode.
			return nil
		} else if err != nil {
			return err
		}
		if err := c.CheckAccess(child, namespacepb.AccessExecute); err != nil {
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

// FindPastParent returns a directory that had child at instant, or 0 if none is known. entry is a name
// of child unless that is a directory. followsMoves extends the search to the directories that child came from.
func (p *AccessChecker) FindPastParent(
	ctx context.Context, entry Entry, child metaclient.State, instant namespacepb.Instant, followsMoves bool,
) (ids.Inode, error) {
	names, candidate := []Entry{entry}, entry.Directory
	if child.IsDirectory() {
		p.mu.Lock()
		names, candidate = p.mu.directoryNames[child.GetInode()], ids.Inode(child.Parent)
		p.mu.Unlock()
	}
	for _, name := range names {
		if name.Span.Contains(instant) {
			return name.Directory, nil
		}
	}
	candidates := []ids.Inode{candidate}
	for _, former := range p.pathEntries[child.GetInode()] {
		if followsMoves && !slices.Contains(candidates, former.Directory) {
			candidates = append(candidates, former.Directory)
		}
	}
	return p.findEntry(ctx, child.GetInode(), candidates, followsMoves, func(name Entry) (bool, error) {
		return name.Span.Contains(instant), nil
	})
}

// findEntry returns the first of directories that has a matching entry of inode, or 0. followsSources extends the
// search to the directories from which inode was moved or linked to these.
func (p *AccessChecker) findEntry(
	ctx context.Context, inode ids.Inode, directories []ids.Inode, followsSources bool,
	isMatch func(Entry) (bool, error),
) (ids.Inode, error) {
	for index := 0; index < len(directories); index++ {
		spans, err := p.listSpansByInode(ctx, directories[index])
		if err != nil && (index == 0 || !IsEndOfAncestors(err)) {
			return 0, err
		}
		for _, span := range spans[uint64(inode)] {
			if isFound, err := isMatch(Entry{directories[index], span}); isFound || err != nil {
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

func (p *AccessChecker) listSpansByInode(
	ctx context.Context, directory ids.Inode,
) (map[uint64][]*namespacepb.NameSpan, error) {
	p.mu.Lock()
	list := p.mu.spanListings[directory]
	if list == nil {
		list = sync.OnceValues(func() (map[uint64][]*namespacepb.NameSpan, error) {
			// The user may be allowed to search directory but not to list it.
			history, err := ReadDirectory(ctx, p.client.AsRoot(), treeclient.EntryName{Directory: directory})
			spans := make(map[uint64][]*namespacepb.NameSpan)
			for _, span := range history.ListSpans() {
				spans[span.Entry.Inode] = append(spans[span.Entry.Inode], span)
			}
			return spans, err
		})
		p.mu.spanListings[directory] = list
	}
	p.mu.Unlock()
	return list()
}

// ReadPastDirectory returns a state that has the permissions of directory at instant.
func (p *AccessChecker) ReadPastDirectory(
	ctx context.Context, directory ids.Inode, instant namespacepb.Instant,
) (metaclient.State, error) {
	p.mu.Lock()
	cached, isCached := p.mu.pastDirectories[directory]
	p.mu.Unlock()
	if isCached && (instant == cached.instant ||
		cached.instant.Before(instant) && instant.Before(namespacepb.Instant{TimeNs: cached.PermissionsEndNs})) {
		return cached.State, nil
	}
	past, err := p.client.Meta.GetPastState(ctx, directory, instant, 0)
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.mu.pastDirectories[directory] = pastDirectory{past, instant}
	}
	return past.State, err
}

// checkLastAncestors checks the ancestors that the inode of entry has now, or had at its deletion.
func (p *AccessChecker) checkLastAncestors(
	ctx context.Context, entry Entry, last metaclient.State, isOwner bool,
) error {
	switch {
	case last.GetInode() == p.client.Root.Inode:
		return nil
	case last.IsDirectory():
		return p.CheckReachable(ctx, ids.Inode(last.Parent))
	}
	isDeleted := last.Attributes.LinkCount == 0
	if isOwner || entry.Span.EndNs == 0 || isDeleted && entry.Span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
		return p.CheckReachable(ctx, entry.Directory)
	}
	if err := p.checkLastNameInTree(last); !errors.Is(err, syscall.EACCES) || isDeleted || p.ListTreeInodes == nil {
		return err
	}
	return p.checkNameOutsideTree(ctx, entry)
}

// checkNameOutsideTree returns EACCES unless the search finds a name of the file of entry that the user can reach.
// It begins in the directories that the file came from.
func (p *AccessChecker) checkNameOutsideTree(ctx context.Context, entry Entry) error {
	isReachableName := func(name Entry) (bool, error) {
		if name.Span.EndNs != 0 {
			return false, nil
		}
		err := p.CheckReachable(ctx, name.Directory)
		return err == nil, ignoreUnreachable(err)
	}
	directory, err := p.findEntry(ctx, entry.GetInode(), []ids.Inode{entry.Directory}, true, isReachableName)
	if directory != 0 || err != nil {
		return err
	}
	inodes, err := p.ListReachableInodes()
	if _, isReachable := inodes[entry.GetInode()]; isReachable || err == nil {
		return denyUnless(isReachable)
	}
	return err
}

// checkLastNameInTree returns EACCES unless the file last is in the restored tree, or was deleted from it.
func (p *AccessChecker) checkLastNameInTree(last metaclient.State) error {
	if p.ListTreeInodes == nil {
		return syscall.EACCES
	}
	inodes, err := p.ListTreeInodes()
	isLinked, isInTree := inodes[last.GetInode()]
	return cmp.Or(err, denyUnless(isLinked || isInTree && last.Attributes.LinkCount == 0))
}

// CheckReachable checks that the user can search directory and its last ancestors, up to the client's root.
func (p *AccessChecker) CheckReachable(ctx context.Context, directory ids.Inode) error {
	p.mu.Lock()
	isReachable := p.mu.isReachable[directory]
	p.mu.Unlock()
	if isReachable {
		return nil
	}
	state, err := p.client.Meta.GetState(ctx, directory)
	if err != nil {
		return err
	}
	err = p.client.CheckAccess(state, namespacepb.AccessExecute)
	switch {
	case err != nil || directory == p.client.Root.Inode:
	case directory == ids.RootInode:
		err = syscall.EACCES
	default:
		err = p.CheckReachable(ctx, ids.Inode(state.Parent))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.isReachable[directory] = err == nil
	return err
}

// ListLastNames returns the inodes that have a name in the part of a tree that the user can list, with
// the value true, and those that only had one that was deleted, with false.
func ListLastNames(ctx context.Context, w *treeclient.Walk, root ids.Inode) (map[ids.Inode]bool, error) {
	isLinked := make(map[ids.Inode]bool)
	err := VisitHistories(ctx, w, root, func(_ ids.Inode, _ *treeclient.Path, history Directory) {
		for _, span := range history.ListSpans() {
			if inode := ids.Inode(span.Entry.Inode); span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
				isLinked[inode] = isLinked[inode] || span.EndNs == 0
			}
		}
	})
	return isLinked, err
}

// IsEndOfAncestors accepts nil, and the errors for a directory that is outside the scope or no longer retained.
func IsEndOfAncestors(err error) bool {
	return err == nil || errors.Is(err, syscall.EACCES) || errors.Is(ConvertReclaimed(err), ErrHistoryIncomplete)
}
