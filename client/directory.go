package client

import (
	"context"
	"io/fs"
	"math"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ReadDir returns all entries of a directory, sorted by name. Their Info makes
// no further call. For a very large directory, use Open and File.ReadDir.
func (c *Client) ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error) {
	directory, err := c.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.ReadDir(-1)
}

func newDirEntry(r *treeclient.DirectoryReader, node treeclient.Node) fs.DirEntry {
	entry := fs.FileInfoToDirEntry(describeState(node.Entry.Name, node.State))
	if r.IsSearchable {
		return entry
	}
	return unsearchableEntry{entry, node.Path.String()}
}

// unsearchableEntry has a name and a type only, as lstat needs execute permission.
type unsearchableEntry struct {
	fs.DirEntry
	path string
}

func (e unsearchableEntry) Info() (fs.FileInfo, error) {
	return nil, treeclient.WrapPathError("lstat", e.path, syscall.EACCES)
}

// readEntries returns the next entries, at most limit of them if limit is positive.
func readEntries(ctx context.Context, r *treeclient.DirectoryReader, limit int) (entries []fs.DirEntry, err error) {
	maxPageEntries := namespacepb.MaxPageEntries
	if limit <= 0 {
		maxPageEntries = math.MaxInt
	}
	for err == nil && (!r.IsAtEnd || len(r.Unread) > 0) && (limit <= 0 || len(entries) < limit) {
		if len(r.Unread) == 0 {
			r.Unread, _, err = r.ReadLimitedPage(ctx, maxPageEntries)
		} else {
			entries, r.Unread = append(entries, newDirEntry(r, r.Unread[0])), r.Unread[1:]
		}
	}
	return entries, err
}
