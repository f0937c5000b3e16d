package openfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// content is an immutable sequence of bytes of a regular file: a saved version, or a
// prefix of a preview. File.mu guards the use of its methods.
type content struct {
	// state has the saved version, on which the preview is based if there is one.
	state   metaclient.State
	preview *preview
	// attributes has the size and mtime of these bytes.
	attributes *namespacepb.Attributes
}

// preview identifies the unsaved bytes of a working copy for as long as they only
// grow (F5). An overwrite or a save ends it.
type preview struct {
	source *workingCopy
	// savedID is the version that begins with all that the preview's readers can have read, or 0.
	savedID uint64
	// discardedOffset, if not nil, is where appends begin that will never be saved at their offsets.
	discardedOffset *int64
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
	switch {
	case older.getSize() == 0, older.preview != nil && older.preview == c.preview:
		return true
	case c.preview != nil && !c.preview.source.status.ExtendsBase:
		return false
	case older.preview == nil:
		return c.state.Version.Extends(older.state.Version.GetNumber())
	default:
		return older.preview.savedID != 0 && c.state.Version.Extends(older.preview.savedID)
	}
}

// isExtensionVisible reports whether all readers on the mount see the unsaved changes of status, whose writer
// last saved the version savedID (F5). A positional write past the end of another writer's version may begin
// a backward rewrite, so readers do not see it before it is saved.
func isExtensionVisible(status filedata.Status, savedID uint64) bool {
	return status.ExtendsBase && (!status.HasPositionalChange || status.Base.Size == 0 || status.Base.ID == savedID)
}

// hasCurrentChangesLocked reports whether w has unsaved changes of the newest version.
func (w *workingCopy) hasCurrentChangesLocked() bool {
	return w.status.Dirty && w.isUsableLocked() && w.status.Base.ID == w.file.getNewestIDLocked()
}

func (w *workingCopy) isPreviewedLocked() bool {
	return w.file.table.cache != nil && w.hasCurrentChangesLocked() && isExtensionVisible(w.status, w.savedID)
}

// getContentLocked returns the bytes of a dirty copy.
func (w *workingCopy) getContentLocked() content {
	if w.preview == nil {
		w.preview = &preview{source: w}
	}
	attributes := w.getAttributesLocked() // It updates w.base.
	if count := w.countIncompleteBytesLocked(); count > 0 {
		attributes = attributes.CloneVT()
		attributes.Size -= uint64(count)
	}
	return content{state: w.base, preview: w.preview, attributes: attributes}
}

// getContentLocked returns what a new reader sees: the newest saved version, followed by
// the unsaved bytes of a local writer that only extends it.
func (f *File) getContentLocked() content {
	for _, w := range slices.Backward(f.copies) {
		if w.isPreviewedLocked() {
			return w.getContentLocked()
		}
	}
	return newSavedContent(f.newest)
}

// getCurrentContentLocked returns what a new reader of v sees.
func (v *View) getCurrentContentLocked() content {
	if w := v.handOffSource; w != nil && w.hasBytesToHandOffLocked() && !w.hasOnlyAppendsLocked() {
		return w.getContentLocked()
	}
	v.handOffSource = nil
	return v.file.getContentLocked()
}

// advanceLocked moves v to its current content if F1 allows that, and reports whether v is
// current. It runs within changeContent.
func (v *View) advanceLocked(ctx context.Context) (bool, error) {
	switch next := v.getCurrentContentLocked(); {
	case next.equals(v.content):
		v.content = next
		return true, nil
	case next.extends(v.content) || !v.hasReadersLocked():
		err := v.setContentLocked(ctx, next)
		return err == nil, err
	default:
		return false, nil
	}
}

// setContentLocked makes every reader of v see next, or changes nothing. It runs within changeContent.
func (v *View) setContentLocked(ctx context.Context, next content) error {
	if !next.hasSourceOf(v.content) && v.hasReadersLocked() {
		if err := v.replaceReadersLocked(ctx, next); err != nil {
			return err
		}
	}
	v.recordContentChangeLocked(next)
	v.content = next
	// A lookup must not tell the kernel the new size before the stale pages are gone.
	if v.kind == SharedView {
		v.kind = AnchorView
		v.invalidateAttributes() // A lookup may have selected v already.
	}
	return nil
}

func (v *View) replaceReadersLocked(ctx context.Context, next content) (err error) {
	readers := make([]*filedata.Reader, len(v.handles))
	var previewReader *filedata.Reader
	if next.preview != nil {
		previewReader = next.preview.source.writer.OpenReader()
	}
	for index, h := range v.handles {
		if !h.isReader || next.preview != nil {
			continue
		}
		if readers[index], err = v.versions.openReader(ctx, v.file, toVersion(next.state)); err != nil {
			closeReaders(readers...)
			return err
		}
	}
	v.readerMu.Lock()
	defer v.readerMu.Unlock()
	for index, h := range v.handles {
		closeReaders(h.reader)
		h.reader = readers[index]
	}
	closeReaders(v.previewReader)
	v.previewReader = previewReader
	return nil
}

func closeReaders(readers ...*filedata.Reader) {
	for _, reader := range readers {
		if reader != nil {
			reader.Close()
		}
	}
}
