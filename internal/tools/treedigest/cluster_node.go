package treedigest

import (
	"context"
	"io"
	"io/fs"
	"os"

	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

// clusterNode is in the live tree of a cluster.
type clusterNode struct {
	tree *treeclient.Client
	treeclient.Node
}

func (n clusterNode) getName() string { return n.Entry.Name }

func (n clusterNode) getType() fs.FileMode { return convertType(n.State.Attributes.Mode) }

func (n clusterNode) listChildren() pageReader {
	reader := &treeclient.DirectoryReader{Client: n.tree, Path: n.Path, Directory: n.State.GetInode()}
	return func(ctx context.Context, maxCount int) (children []Node, isLast bool, _ error) {
		nodes, isLast, err := reader.ReadSearchablePage(ctx, maxCount)
		for _, node := range nodes {
			children = append(children, clusterNode{n.tree, node})
		}
		return children, isLast, n.Path.WrapError("readdir", err)
	}
}

func (n clusterNode) readLink(context.Context) (string, error) {
	return string(n.State.GetSymlinkTarget()), nil
}

func (n clusterNode) openFile(ctx context.Context) (io.ReadCloser, error) {
	file := &clusterFile{ctx: ctx, path: n.Path}
	err := n.tree.RetryWhileReclaimed(ctx, n.Node, func(current treeclient.Node) (err error) {
		if err = treeclient.CheckRegularFile(current.State); err == nil {
			file.handle, err = n.tree.OpenHandle(ctx, current.State, os.O_RDONLY, false)
		}
		return err
	})
	return file, n.Path.WrapError("open", err)
}

type clusterFile struct {
	ctx    context.Context
	path   *treeclient.Path
	handle *openfile.Handle
	offset int64
}

func (f *clusterFile) Read(buffer []byte) (int, error) {
	borrowed, err := f.handle.Read(f.ctx, 0, buffer, f.offset)
	defer borrowed.Release()
	count := copy(buffer, borrowed.Data)
	if f.offset += int64(count); err == nil && count < len(buffer) {
		return count, io.EOF
	}
	return count, f.path.WrapError("read", err)
}

func (f *clusterFile) Close() error { return f.handle.Discard(f.ctx) }
