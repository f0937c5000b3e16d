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
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// pathNode is in the live tree of cluster, or is local if cluster is nil.
type pathNode struct {
	cluster *client.Client
	path    string
	entry   fs.DirEntry
}

// FindPath returns the node at a path of cluster, or at a local path if cluster is nil. It follows symbolic links.
func FindPath(ctx context.Context, cluster *client.Client, path string) (_ Node, err error) {
	var info fs.FileInfo
	if cluster == nil {
		info, err = os.Stat(path)
	} else {
		info, err = cluster.Stat(ctx, path)
	}
	return pathNode{cluster, path, fs.FileInfoToDirEntry(info)}, err
}

func (n pathNode) getName() string { return n.entry.Name() }

func (n pathNode) getType() fs.FileMode { return n.entry.Type() }

func (n pathNode) listChildren(ctx context.Context) (children []Node, err error) {
	var entries []fs.DirEntry
	if n.cluster == nil {
		entries, err = os.ReadDir(n.path)
	} else {
		entries, err = n.cluster.ReadDir(ctx, n.path)
	}
	for _, entry := range entries {
		children = append(children, pathNode{n.cluster, n.path + "/" + entry.Name(), entry})
	}
	return children, err
}

func (n pathNode) readLink(ctx context.Context) (string, error) {
	if n.cluster == nil {
		return os.Readlink(n.path)
	}
	return n.cluster.Readlink(ctx, n.path)
}

func (n pathNode) openFile(ctx context.Context) (io.ReadCloser, error) {
	if n.cluster == nil {
		return os.Open(n.path)
	}
	return n.cluster.Open(ctx, n.path)
}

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

func (n snapshotNode) getType() fs.FileMode {
	switch n.entry.Mode & syscall.S_IFMT {
	case syscall.S_IFREG:
		return 0
	case syscall.S_IFDIR:
		return fs.ModeDir
	case syscall.S_IFLNK:
		return fs.ModeSymlink
	}
	return fs.ModeIrregular
}

func (n snapshotNode) listChildren(ctx context.Context) (children []Node, _ error) {
	for entry, err := range snapshottree.Entries.ReadItems(ctx, n.readNode, n.entry, nil) {
		if err != nil {
			return nil, err
		}
		children = append(children, snapshotNode{n.readNode, n.blocks, entry})
	}
	return children, nil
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
