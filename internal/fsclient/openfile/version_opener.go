package openfile

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// The open of an unlinked or old version records a hold, which may wait out an outage. File.mu must not be held
// meanwhile, because even the close of a killed process needs it.

// maxUnlockedOpenCount bounds the repetitions of a change whose version is replaced during each open.
const maxUnlockedOpenCount = 8

var errHoldRequired = errors.New("the version must be opened without File.mu")

// versionOpener opens versions for a change that runs with File.mu held. View.contentMu guards it.
type versionOpener struct {
	// canRepeat is set while the change may fail with errHoldRequired. It then sets pendingOpen.
	canRepeat   bool
	pendingOpen func() error
	// reader and writer are nil, or the results of pendingOpen. reader has the version readerID.
	reader   *filedata.Reader
	readerID uint64
	writer   *filedata.Writer
}

// runChange runs change with f.mu held, and repeats it after each open that needs a hold.
func (o *versionOpener) runChange(f *File, change func() error) error {
	defer func() {
		closeReaders(o.reader)
		o.closeWriter()
		*o = versionOpener{}
	}()
	for openCount := 0; ; openCount++ {
		o.canRepeat = openCount < maxUnlockedOpenCount
		if err := evaluate(f, change); !errors.Is(err, errHoldRequired) {
			return err
		}
		if err := o.pendingOpen(); err != nil {
			return err
		}
	}
}

func (o *versionOpener) closeWriter() {
	if o.writer != nil {
		o.writer.Close()
	}
}

// openReader also accepts a nil receiver, and then waits for any hold.
func (o *versionOpener) openReader(ctx context.Context, f *File, version filedata.Version) (*filedata.Reader, error) {
	store := f.table.client.Files
	if o != nil && o.reader != nil && o.readerID == version.ID {
		return o.reader.Duplicate(), nil
	}
	if o == nil || !o.canRepeat || !store.NeedsHold(version) {
		return store.OpenReader(ctx, version)
	}
	o.pendingOpen = func() (err error) {
		defer closeReaders(o.reader)
		o.readerID = version.ID
		o.reader, err = store.OpenReader(ctx, version)
		return err
	}
	return nil, errHoldRequired
}

// openWriter also accepts a nil receiver, and then waits for any hold.
func (o *versionOpener) openWriter(ctx context.Context, f *File, version filedata.Version) (*filedata.Writer, error) {
	store := f.table.client.Files
	if o != nil && o.writer != nil && o.writer.GetStatus().Base.ID == version.ID {
		writer := o.writer
		o.writer = nil
		return writer, nil
	}
	if o == nil || !o.canRepeat || !store.NeedsHold(version) {
		return store.OpenWriter(ctx, version)
	}
	o.pendingOpen = func() (err error) {
		o.closeWriter()
		o.writer, err = store.OpenWriter(ctx, version)
		return err
	}
	return nil, errHoldRequired
}
