package fuse

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// inode is what the nodes of one file system object share. It exists as long
// as it has a node.
type inode struct {
	number   ids.Inode
	fileType uint32
	meta     *metaclient.Client

	// mu guards the fields below, and the mutable fields of the inode's nodes
	// and working copies.
	mu sync.Mutex
	// isRemoved is set when the inode leaves fileSystem.inodes.
	isRemoved bool
	// newest is the state with the highest ctime that the mount has seen.
	newest metaclient.State
	nodes  []*node
	copies []*workingCopy
	// lockingCopy is the working copy that all handles with fcntl locks use.
	lockingCopy *workingCopy
	// sharedRole comes from the name under which the inode was last looked up.
	sharedRole sharedRole
	// sqliteDatabase is set for the index of an SQLite log.
	sqliteDatabase *sqliteDatabase
	// sharedWriterNode serves all read-write opens if sharedRole is set.
	sharedWriterNode *node
	// locks is written with both lockMu and mu held.
	locks map[lockOwner]*heldLock

	// lockMu orders the mount's lock calls for the inode. It is never held
	// while waiting for a conflicting lock to end.
	lockMu sync.Mutex
}

func (i *inode) isDirectory() bool {
	return i.fileType == syscall.S_IFDIR
}

func (i *inode) isRegular() bool {
	return i.fileType == syscall.S_IFREG
}

// observe records a state that a call returned. The caller holds mu.
func (i *inode) observe(state metaclient.State) {
	stateTime, newestTime := state.GetAttributes().GetCtimeNs(), i.newest.GetAttributes().GetCtimeNs()
	switch {
	case state.InodeState == nil:
	case i.newest.InodeState == nil, stateTime > newestTime, stateTime == newestTime && state.Epoch > i.newest.Epoch:
		i.newest = state
	}
}

// lockInode returns the inode of state with mu held, after observing state.
// The caller must ensure that it has a node before unlocking it.
func (fs *fileSystem) lockInode(state metaclient.State) *inode {
	for {
		i := fs.inodes.get(state.GetInode())
		if i == nil {
			i = fs.inodes.add(state.GetInode(), &inode{number: state.GetInode(), fileType: state.Attributes.GetType(), meta: fs.client.Meta})
		}
		i.mu.Lock()
		if !i.isRemoved {
			i.observe(state)
			return i
		}
		i.mu.Unlock()
	}
}

// observeState records state if the kernel knows its inode.
func (fs *fileSystem) observeState(state metaclient.State) {
	if i := fs.inodes.get(state.GetInode()); i != nil {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.observe(state)
	}
}

// refresh reads the current state. A reclaimed inode keeps its last state
// with a link count of 0, because a descriptor may still refer to it.
func (i *inode) refresh(ctx context.Context) error {
	state, err := i.meta.GetState(ctx, i.number)
	i.mu.Lock()
	defer i.mu.Unlock()
	if errors.Is(err, syscall.ESTALE) {
		i.newest.InodeState = i.newest.CloneVT()
		i.newest.Attributes.LinkCount = 0
		return nil
	}
	if err != nil {
		return err
	}
	i.observe(state)
	return nil
}
