package fuse

import (
	"context"
	"os"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// content is an immutable sequence of bytes of a regular file: a saved version,
// or a prefix of a preview. inode.mu guards the use of its methods.
type content struct {
	// state has the saved version, which the preview extends if there is one.
	state   metaclient.State
	preview *preview
	// attributes has the size and mtime of these bytes.
	attributes *namespacepb.Attributes
}

// preview identifies the unsaved bytes of a working copy for as long as they
// only grow (F5). An overwrite or a save ends it.
type preview struct {
	workingCopy *workingCopy
	// savedVersion is the version that has exactly the preview's final bytes, or 0.
	savedVersion uint64
}

func newSavedContent(state metaclient.State) content {
	return content{state: state, attributes: state.Attributes}
}

func (c content) getSize() int64 {
	return int64(c.attributes.Size)
}

// hasSourceOf reports whether one reader can serve both contents.
func (c content) hasSourceOf(other content) bool {
	return c.preview == other.preview && c.state.Version.GetNumber() == other.state.Version.GetNumber()
}

func (c content) equals(other content) bool {
	return c.hasSourceOf(other) && c.getSize() == other.getSize()
}

// extends reports whether older is c or a prefix of it.
func (c content) extends(older content) bool {
	switch older.preview {
	case nil:
		return c.state.Version.Extends(older.state.Version.GetNumber())
	case c.preview:
		return true
	default:
		return older.preview.savedVersion != 0 && c.state.Version.Extends(older.preview.savedVersion)
	}
}

// getContent returns what a new reader sees: the newest saved version, followed
// by the unsaved bytes of a local writer that only extends it. The caller holds mu.
func (i *inode) getContent() content {
	for _, w := range slices.Backward(i.copies) {
		if w.status.Dirty && w.failure == nil && w.status.ExtendsBase && w.status.Base.ID == i.newest.Version.GetNumber() {
			if w.preview == nil {
				w.preview = &preview{workingCopy: w}
			}
			return content{state: i.newest, preview: w.preview, attributes: w.getAttributes()}
		}
	}
	return newSavedContent(i.newest)
}

// lockContent locks contentMu and inode.mu.
func (n *node) lockContent() {
	n.contentMu.Lock()
	n.inode.mu.Lock()
}

// unlockContent invalidates the pages that updateContent has made stale, which
// would deadlock under inode.mu.
func (fs *fileSystem) unlockContent(n *node) {
	defer n.contentMu.Unlock()
	n.inode.mu.Unlock()
	if n.stalePageOffset != nil {
		fs.invalidatePages(n, *n.stalePageOffset, 0)
		n.stalePageOffset = nil
	}
}

// updateContent moves a version node to the inode's current content if F1
// allows it, and reports whether the node is current. The caller has called lockContent.
func (fs *fileSystem) updateContent(ctx context.Context, n *node) bool {
	next := n.inode.getContent()
	switch {
	case next.equals(n.content):
		n.content = next
		return true
	case next.extends(n.content):
		if !next.hasSourceOf(n.content) && fs.replaceReaders(ctx, n, next) != nil {
			return false
		}
		// The last cached page is padded with zeros where next has bytes.
		if size := n.content.getSize(); n.hasCachedPages && size%int64(os.Getpagesize()) != 0 {
			n.stalePageOffset = &size
		} else {
			fs.invalidateAttributes(n)
		}
	case len(n.handles) == 0:
		n.stalePageOffset = new(int64(0))
	default:
		return false
	}
	// LOOKUP must not return a node whose size the kernel has yet to learn.
	n.content, n.isPrivate, n.isSizeUnsent = next, true, true
	return true
}

// replaceReaders makes every handle of n read next, or changes nothing.
func (fs *fileSystem) replaceReaders(ctx context.Context, n *node, next content) error {
	if len(n.handles) == 0 {
		return nil
	}
	readers := make([]*filedata.Reader, len(n.handles))
	var previewReader *filedata.Reader
	if next.preview != nil {
		previewReader = next.preview.workingCopy.writer.OpenReader()
	} else {
		for index := range readers {
			reader, err := fs.client.Files.OpenReader(ctx, toVersion(next.state))
			if err != nil {
				closeReaders(readers...)
				return err
			}
			readers[index] = reader
		}
	}
	n.readerMu.Lock()
	defer n.readerMu.Unlock()
	for index, h := range n.handles {
		closeReaders(h.reader)
		h.reader = readers[index]
	}
	closeReaders(n.previewReader)
	n.previewReader = previewReader
	return nil
}

func closeReaders(readers ...*filedata.Reader) {
	for _, reader := range readers {
		if reader != nil {
			reader.Close()
		}
	}
}

func toVersion(state metaclient.State) filedata.Version {
	return filedata.NewVersion(state.InodeState, state.Epoch)
}
