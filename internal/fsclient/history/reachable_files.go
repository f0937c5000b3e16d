package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxSearchedEntries bounds the time and the memory of ListReachableInodes.
var maxSearchedEntries = 100_000

// errSearchLimit does not match EACCES, which would only end the search of one directory.
var errSearchLimit = fmt.Errorf("%w: the file belongs to another user, and none of its present names is near this "+
	"tree; link it again from such a name, or ask its owner or root to restore it", fs.ErrPermission)

// ListReachableInodes returns the inodes that the user can reach now, those nearest to the directory start
// first, because a file does not record its names. With errSearchLimit, the result is partial.
func ListReachableInodes(ctx context.Context, w *treeclient.Walk, start ids.Inode) (map[ids.Inode]struct{}, error) {
	// The user may be allowed to search a directory but not to list it.
	rootWalk := w.Client.AsRoot().NewWalk()
	var mutex sync.Mutex
	inodes := make(map[ids.Inode]struct{})
	var visitNode func(context.Context, treeclient.Node) error
	visitNode = func(ctx context.Context, node treeclient.Node) error {
		mutex.Lock()
		isNew, inodeCount := treeclient.AddToSet(inodes, node.State.GetInode()), len(inodes)
		mutex.Unlock()
		switch {
		case inodeCount > maxSearchedEntries:
			return errSearchLimit
		case isNew && w.Client.CheckAccess(node.State, namespacepb.AccessExecute) == nil:
			return ignoreUnreachable(rootWalk.VisitChildren(ctx, node, visitNode))
		default:
			return nil
		}
	}
	checker := NewAccessChecker(w.Client)
	for directory := start; ; {
		state, err := w.Client.Meta.GetState(ctx, directory)
		if err == nil {
			err = checker.CheckReachable(ctx, directory)
		}
		if err == nil {
			err = visitNode(ctx, treeclient.Node{State: state})
		}
		if err != nil || directory == w.Client.Root.Inode {
			return inodes, ignoreUnreachable(err)
		}
		directory = ids.Inode(state.Parent)
	}
}

func ignoreUnreachable(err error) error {
	if errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}
