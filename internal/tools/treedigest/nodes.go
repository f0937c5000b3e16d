package treedigest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// FindPath returns the node at a path of cluster, or at a local path if cluster is nil. It follows symbolic links.
func FindPath(ctx context.Context, cluster *client.Client, path string) (Node, error) {
	if cluster == nil {
		info, err := os.Stat(path)
		return localNode{path, fs.FileInfoToDirEntry(info)}, err
	}
	tree := clientcore.GetTree(cluster)
	state, err := tree.ResolvePath(ctx, path, treeclient.FollowLink)
	root := clusterNode{tree, treeclient.Node{Path: treeclient.NewPath(path), State: state}}
	return root, root.Path.WrapError("stat", err)
}

type localNode struct {
	path  string
	entry fs.DirEntry
}

func (n localNode) getName() string { return n.entry.Name() }

func (n localNode) getType() fs.FileMode { return n.entry.Type() }

// listChildren keeps all names, because a local directory is not sorted.
func (n localNode) listChildren() pageReader {
	unread, err := os.ReadDir(n.path)
	return func(_ context.Context, maxCount int) (children []Node, isLast bool, _ error) {
		for ; len(unread) > 0 && len(children) < maxCount; unread = unread[1:] {
			children = append(children, localNode{n.path + "/" + unread[0].Name(), unread[0]})
		}
		return children, len(unread) == 0, err
	}
}

func (n localNode) readLink(context.Context) (string, error) { return os.Readlink(n.path) }

func (n localNode) openFile(context.Context) (io.ReadCloser, error) { return os.Open(n.path) }

type snapshotNode struct {
	readNode snapshottree.NodeReader
	blocks   *blockcache.Cache
	entry    *snapshotpb.Entry
}

// FindSnapshot returns the root of a snapshot that the user may enter. Its files are read through blocks.
func FindSnapshot(
	ctx context.Context, cluster *client.Client, blocks *blockcache.Cache, path, name string,
) (Node, error) {
	found, err := cluster.FindSnapshot(ctx, path, name)
	if err != nil {
		return nil, err
	}
	store := snapshot.NewStore(clientcore.Get(cluster))
	series, err := store.ReadSeries(ctx, found.Series)
	if record := series.FindSnapshot(found.Name); record != nil {
		return snapshotNode{store.ReadNode, blocks, record.Root}, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%s has no accessible snapshot %q", path, name))
}

func (n snapshotNode) getName() string { return string(n.entry.Name) }

func (n snapshotNode) getType() fs.FileMode { return convertType(n.entry.Mode) }

func convertType(mode uint32) fs.FileMode {
	switch mode & syscall.S_IFMT {
	case syscall.S_IFREG:
		return 0
	case syscall.S_IFDIR:
		return fs.ModeDir
	case syscall.S_IFLNK:
		return fs.ModeSymlink
	}
	return fs.ModeIrregular
}

func (n snapshotNode) listChildren() pageReader {
	var nextName []byte
	return func(ctx context.Context, maxCount int) (children []Node, isLast bool, _ error) {
		for entry, err := range snapshottree.Entries.ReadItems(ctx, n.readNode, n.entry, nextName) {
			if err != nil {
				return nil, false, err
			}
			if len(children) == maxCount {
				nextName = entry.Name
				return children, false, nil
			}
			children = append(children, snapshotNode{n.readNode, n.blocks, entry})
		}
		return children, true, nil
	}
}

func (n snapshotNode) readLink(context.Context) (string, error) {
	return string(n.entry.SymlinkTarget), nil
}

func (n snapshotNode) openFile(ctx context.Context) (io.ReadCloser, error) {
	return io.NopCloser(&snapshotFile{snapshotNode: n, ctx: ctx}), nil
}

type snapshotFile struct {
	snapshotNode
	ctx    context.Context
	offset int64
}

func (f *snapshotFile) Read(buffer []byte) (int, error) {
	if f.offset == int64(f.entry.Size) {
		return 0, io.EOF
	}
	data, err := snapshottree.ReadFile(f.ctx, f.readNode, f.blocks, f.entry, buffer, f.offset)
	if err != nil {
		return 0, &fs.PathError{Op: "read", Path: f.getName(), Err: err}
	}
	f.offset += int64(len(data))
	return len(data), nil
}
