package sealing

import (
	"context"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// inspection has the reasons to refuse a tree. It is safe for concurrent use.
type inspection struct {
	caller  *namespacepb.Caller
	project uint64
	// writers is the result of Cluster.ListOpenWriters.
	writers map[uint64]string

	mu     sync.Mutex
	result Result
	// files has the regular files, and partlyLinked the inodes of which the walk has not met all links yet.
	files        []uint64
	partlyLinked map[uint64]partlyLinkedInode
}

type partlyLinkedInode struct {
	path      *treeclient.Path
	nameCount uint32
}

func (s Sealer) newInspection(root *namespacepb.InodeState, writers map[uint64]string) *inspection {
	return &inspection{
		caller: s.Caller, project: root.Attributes.Project, writers: writers,
		partlyLinked: make(map[uint64]partlyLinkedInode),
	}
}

// inspectTree finds a reason to refuse a tree without disturbing its users.
func (s Sealer) inspectTree(
	ctx context.Context, path *treeclient.Path, root *namespacepb.InodeState, writers map[uint64]string,
) error {
	i := s.newInspection(root, writers)
	_, err := s.walkTree(ctx, path, root, &walk{
		enter: func(
			ctx context.Context, path *treeclient.Path, state *namespacepb.InodeState,
		) (*namespacepb.InodeState, error) {
			if err := i.checkInode(state.Attributes); err != nil {
				return nil, err
			}
			if i.countName(path, state.Attributes); state.Attributes.Seal == nil {
				return state, nil
			}
			return state, s.checkMarkIsObsolete(ctx, state.Attributes)
		},
	})
	if err != nil {
		return err
	}
	return i.checkLinks()
}

func (i *inspection) checkInode(attributes *namespacepb.Attributes) error {
	switch client, hasWriter := i.writers[attributes.Inode]; {
	case !i.caller.IsPrivileged() && i.caller.Uid != attributes.Uid:
		return refuse(syscall.EPERM, "it belongs to user %d; only root can seal the files of others", attributes.Uid)
	case hasWriter:
		return refuse(syscall.EBUSY, "it is open for writing on %q; close it first", client)
	case attributes.Project != i.project: // Whoever can read the manifest can read all files.
		return refuse(syscall.EXDEV, "it has another quota than the top directory; seal each project by itself")
	default:
		return nil
	}
}

func (i *inspection) countName(path *treeclient.Path, attributes *namespacepb.Attributes) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if attributes.IsDirectory() {
		i.result.DirectoryCount++
		return
	}
	if i.result.FileCount++; attributes.GetType() == syscall.S_IFREG {
		i.result.Bytes += int64(attributes.Size)
		i.files = append(i.files, attributes.Inode)
	}
	if nameCount := i.partlyLinked[attributes.Inode].nameCount + 1; nameCount < attributes.LinkCount {
		i.partlyLinked[attributes.Inode] = partlyLinkedInode{path, nameCount}
	} else {
		delete(i.partlyLinked, attributes.Inode)
	}
}

// checkLinks must follow the walk.
func (i *inspection) checkLinks() error {
	for _, inode := range i.partlyLinked {
		return wrapPathError(inode.path, refuse(syscall.EMLINK,
			"it has a hard link outside the tree; remove that link, or seal a copy from 'vulcan clone'"))
	}
	return nil
}
