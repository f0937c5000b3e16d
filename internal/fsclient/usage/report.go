package usage

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The report is a file of root's. It has a Summary in JSON for each large directory, then an indexEntry for each of
// those in the order of their inodes, and then a reportTrailer.

const (
	reportDirectory = "/.vulcan-usage"
	reportPath      = reportDirectory + "/report"
	reportFormat    = 1
	// minReportedFiles is the size from which a directory has a row. A smaller one is walked at each query.
	minReportedFiles = 10_000
)

type indexEntry struct{ Inode, Offset, Length uint64 }

type reportTrailer struct{ RowCount, Format uint64 }

// reportWriter is safe for concurrent use.
type reportWriter struct {
	handle *openfile.Handle
	actor  openfile.Actor

	mu    sync.Mutex
	size  uint64
	index []indexEntry
}

func (w *reportWriter) addRow(ctx context.Context, inode ids.Inode, summary *Summary) error {
	row, err := json.Marshal(summary)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	entry := indexEntry{uint64(inode), w.size, uint64(len(row))}
	w.index, w.size = append(w.index, entry), w.size+entry.Length
	return w.handle.WriteAt(ctx, w.actor, row, int64(entry.Offset))
}

func (w *reportWriter) writeIndex(ctx context.Context) error {
	slices.SortFunc(w.index, func(a, b indexEntry) int { return cmp.Compare(a.Inode, b.Inode) })
	encoded, indexErr := binary.Append(nil, binary.BigEndian, w.index)
	encoded, err := binary.Append(encoded, binary.BigEndian, reportTrailer{uint64(len(w.index)), reportFormat})
	if err := cmp.Or(indexErr, err); err != nil {
		return err
	}
	return w.handle.WriteAt(ctx, w.actor, encoded, int64(w.size))
}

// Scan walks the whole file system at up to filesPerSecond, and replaces the report if that succeeds. It calls
// reportProgress concurrently, for each entry.
func Scan(ctx context.Context, c *treeclient.Client, filesPerSecond int, reportProgress func()) (*Summary, error) {
	if c.Caller.Uid != 0 {
		return nil, fmt.Errorf("%w: only root can scan all directories", syscall.EPERM)
	}
	directory, err := c.ResolveNewEntryName(ctx, reportDirectory, true)
	if err == nil {
		_, err = c.CreateEntry(ctx, directory, &namespacepb.Create{Mode: syscall.S_IFDIR | 0o700})
	}
	if err != nil && !errors.Is(err, syscall.EEXIST) {
		return nil, err
	}
	report, err := findReport(ctx, c)
	if err != nil {
		return nil, err
	}
	var summary *Summary
	copier := clone.NewCopier(c)
	err = copier.BuildAndRename(ctx, report, true, func(temporary treeclient.EntryName) error {
		state, err := copier.CreateInode(ctx, temporary, &namespacepb.Create{Mode: syscall.S_IFREG | 0o600})
		if err != nil {
			return err
		}
		writer := &reportWriter{actor: openfile.Actor{Caller: c.Caller}}
		if writer.handle, err = c.OpenHandle(ctx, state, os.O_WRONLY, true); err != nil {
			return err
		}
		if summary, err = writer.writeRows(ctx, c, filesPerSecond, reportProgress); err != nil {
			clone.DiscardHandle(ctx, writer.handle)
			return err
		}
		return writer.handle.Close(ctx)
	})
	return summary, err
}

func (w *reportWriter) writeRows(
	ctx context.Context, c *treeclient.Client, filesPerSecond int, reportProgress func(),
) (*Summary, error) {
	root, err := c.Meta.GetState(ctx, ids.RootInode)
	if err != nil {
		return nil, err
	}
	counter := newTreeCounter(c, rate.Limit(filesPerSecond))
	counter.reportProgress = reportProgress
	counter.finishDirectory = func(directory treeclient.Node, summary *Summary) error {
		if summary.Files < minReportedFiles {
			return nil
		}
		return w.addRow(ctx, directory.State.GetInode(), summary)
	}
	summary, err := counter.sumDirectory(ctx, treeclient.Node{Path: treeclient.NewPath("/"), State: root})
	if err != nil {
		return nil, err
	}
	if summary.UnreadableCount > 0 {
		return nil, fmt.Errorf("%w: the credentials have a scope, and the scan needs all directories", syscall.EACCES)
	}
	return summary, w.writeIndex(ctx)
}

// findReport returns the name of the report, which need not exist. A user may have created its directory.
func findReport(ctx context.Context, c *treeclient.Client) (treeclient.EntryName, error) {
	directory, err := c.ResolveCurrentState(ctx, reportDirectory, treeclient.NoFollowLink)
	if err != nil {
		return treeclient.EntryName{}, err
	}
	// The directory inherits the set-group-ID bit of the root.
	if directory.Attributes.Uid != 0 || directory.Attributes.Mode&^syscall.S_ISGID != syscall.S_IFDIR|0o700 {
		return treeclient.EntryName{},
			fmt.Errorf("%w: %s must be a directory of root's with mode 0700", syscall.EACCES, reportDirectory)
	}
	return treeclient.EntryName{Directory: directory.GetInode(), Name: "report"}, nil
}

// readRow returns nil if there is no row for directory that the session of c can read.
func readRow(ctx context.Context, c *treeclient.Client, directory ids.Inode) (summary *Summary, _ error) {
	c = c.AsRoot()
	c.Root = treeclient.Root{Inode: ids.RootInode}
	report := treeclient.Node{}
	var handle *openfile.Handle
	var err error
	if report.Entry, err = findReport(ctx, c); err == nil {
		report.State, err = c.LookupEntry(ctx, report.Entry)
	}
	if err == nil {
		err = c.RetryWhileReclaimed(ctx, report, func(current treeclient.Node) (err error) {
			handle, err = c.OpenHandle(ctx, current.State, os.O_RDONLY, false)
			return err
		})
	}
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EACCES) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer clone.DiscardHandle(ctx, handle)
	reader := &reportReader{ctx: ctx, handle: handle}
	if row := reader.findRow(directory); row != nil {
		summary = new(Summary)
		reader.err = json.Unmarshal(row, summary)
	}
	if reader.err != nil {
		return nil, fmt.Errorf("read %s, which 'vulcan usage scan' replaces: %w", reportPath, reader.err)
	}
	return summary, nil
}

// reportReader reads nothing after its first error.
type reportReader struct {
	ctx    context.Context
	handle *openfile.Handle
	err    error
}

var errMalformedReport = errors.New("it is malformed, or has a newer format")

func (r *reportReader) readBytes(offset, length int64) []byte {
	if r.err == nil && (offset < 0 || length < 0 || length > r.handle.GetSize()-offset) {
		r.err = errMalformedReport
	}
	if r.err != nil {
		return nil
	}
	borrowed, err := r.handle.Read(r.ctx, 0, make([]byte, length), offset)
	defer borrowed.Release()
	r.err = err
	return slices.Clone(borrowed.Data)
}

func (r *reportReader) readRecord(offset int64, record any) {
	if encoded := r.readBytes(offset, int64(binary.Size(record))); r.err == nil {
		_, r.err = binary.Decode(encoded, binary.BigEndian, record)
	}
}

func (r *reportReader) findRow(directory ids.Inode) []byte {
	var trailer reportTrailer
	indexEnd, entryBytes := r.handle.GetSize()-int64(binary.Size(trailer)), int64(binary.Size(indexEntry{}))
	if r.readRecord(indexEnd, &trailer); trailer.Format != reportFormat || trailer.RowCount > uint64(indexEnd) {
		r.err = cmp.Or(r.err, errMalformedReport)
		return nil
	}
	readEntry := func(position int) (entry indexEntry) {
		r.readRecord(indexEnd-(int64(trailer.RowCount)-int64(position))*entryBytes, &entry)
		return entry
	}
	position, isFound := sort.Find(int(trailer.RowCount), func(position int) int {
		return cmp.Compare(uint64(directory), readEntry(position).Inode)
	})
	if !isFound {
		return nil
	}
	entry := readEntry(position)
	return r.readBytes(int64(entry.Offset), int64(entry.Length))
}

// Summarize describes the directory at path. The report serves root, the directory's owner, and everyone who can list
// it if it is a project. Anyone else gets what a walk with their own permissions finds.
func Summarize(ctx context.Context, c *treeclient.Client, path string) (*Summary, error) {
	state, err := c.ResolveCurrentState(ctx, path, treeclient.FollowLink)
	if err != nil {
		return nil, err
	}
	if !state.IsDirectory() {
		return nil, syscall.ENOTDIR
	}
	if err := c.CheckAccess(state, namespacepb.AccessRead|namespacepb.AccessExecute); err != nil {
		return nil, err
	}
	if c.IsOwnerOrRoot(state) || state.Attributes.Project == state.Attributes.Inode {
		if summary, err := readRow(ctx, c, state.GetInode()); err != nil {
			return nil, err
		} else if summary != nil {
			summary.SealedTrees = slices.DeleteFunc(summary.SealedTrees, func(tree Part) bool {
				return !isListable(ctx, c, state.GetInode(), string(tree.Path))
			})
			return summary, nil
		}
	}
	return newTreeCounter(c, rate.Inf).sumDirectory(ctx, treeclient.Node{Path: treeclient.NewPath(path), State: state})
}

// isListable reports whether listings would show the user relativePath, which starts at directory.
func isListable(ctx context.Context, c *treeclient.Client, directory ids.Inode, relativePath string) bool {
	names := strings.Split(relativePath, "/")
	for _, name := range names[:len(names)-1] {
		state, err := c.LookupEntry(ctx, treeclient.EntryName{Directory: directory, Name: name})
		if err != nil || !state.IsDirectory() ||
			c.CheckAccess(state, namespacepb.AccessRead|namespacepb.AccessExecute) != nil {
			return false
		}
		directory = state.GetInode()
	}
	return true
}
