package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// TemporaryFile is a new file that Publish gives its final name. Otherwise Discard removes it, or the
// cluster does when the session ends. Publish and Discard are not safe for concurrent use.
type TemporaryFile struct {
	*File
	entry treeclient.EntryName
	// hasTemporaryName is cleared by Publish and Discard.
	hasTemporaryName bool
}

// CreateTemporary creates a file in directory, from which it inherits its group, ACL and project.
// Its name begins with ".vulcan-copy-".
func (c *Client) CreateTemporary(
	ctx context.Context, directory string, permissions fs.FileMode,
) (*TemporaryFile, error) {
	path := directory + "/" + namespacepb.NewTemporaryName()
	entry, err := c.tree.ResolveNewEntryName(ctx, path, false)
	if err != nil {
		return nil, treeclient.WrapPathError("create", path, err)
	}
	result, err := c.tree.CreateEntry(ctx, entry, &namespacepb.Create{
		Mode: syscall.S_IFREG | treeclient.EncodePermissions(permissions), IsCopy: true,
	})
	if err != nil {
		return nil, treeclient.WrapPathError("create", path, err)
	}
	file, err := c.openState(ctx, path, result.ToState(), os.O_RDWR|os.O_CREATE|os.O_EXCL, true)
	if err != nil {
		c.removeTemporaryName(entry)
		return nil, treeclient.WrapPathError("create", path, err)
	}
	return &TemporaryFile{File: file, entry: entry, hasTemporaryName: true}, nil
}

// Publish saves the file and renames it to path. It fails with EEXIST if path exists, unless mayReplace is set.
// The file stays open, and a failed rename can be repeated.
func (f *TemporaryFile) Publish(path string, mayReplace bool) error {
	return f.renameTo(path, &namespacepb.Rename{NoReplace: !mayReplace})
}

// Replace is Publish that fails with ESTALE unless path still names the file that Lstat has described in expected.
func (f *TemporaryFile) Replace(path string, expected *Attributes) error {
	return f.renameTo(path, &namespacepb.Rename{ExpectedTarget: expected.Inode})
}

func (f *TemporaryFile) renameTo(path string, rename *namespacepb.Rename) error {
	if err := f.Sync(); err != nil {
		return err
	}
	destination, err := f.client.tree.ResolveNewEntryName(f.ctx, path, false)
	if err == nil {
		rename.SourceDirectory, rename.SourceName = uint64(f.entry.Directory), []byte(f.entry.Name)
		rename.DestinationDirectory, rename.DestinationName = uint64(destination.Directory), []byte(destination.Name)
		_, err = f.client.tree.Meta.Rename(f.ctx, f.client.tree.Caller, rename)
	}
	f.hasTemporaryName = f.hasTemporaryName && err != nil
	return wrapLinkError("rename", f.path, path, err)
}

// Discard closes the file without saving, and removes it unless it was published.
func (f *TemporaryFile) Discard() {
	f.File.Discard()
	if f.hasTemporaryName {
		f.hasTemporaryName = false
		f.client.removeTemporaryName(f.entry)
	}
}

// removeTemporaryName leaves no trace in history. After an outage it continues in the background, because the session
// of a server, with which the name would end, can last for months.
func (c *Client) removeTemporaryName(entry treeclient.EntryName) {
	needsRetry := func() bool {
		_, err := c.tree.Meta.Remove(c.lifetime, c.tree.Caller, &namespacepb.Remove{
			Directory: uint64(entry.Directory), Name: []byte(entry.Name),
			Remover: &namespacepb.Remover{ProcessId: namespacepb.DiscardProcessID},
		})
		return errors.Is(treeclient.ConvertError(err), ErrUnavailable)
	}
	if needsRetry() {
		go func() {
			for isPending := true; isPending; {
				isPending = ctxtime.Sleep(c.lifetime, time.Second) && needsRetry()
			}
		}()
	}
}
