// Package history reads the retained past of paths, and decides which of it a user may see.
package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// FollowRenames returns the span whose removal or replacement ended the link of span. It is nil if the link
// still exists, or has left the directory.
func (h Directory) FollowRenames(span *namespacepb.NameSpan) *namespacepb.NameSpan {
	spansByStart := make(map[int64]*namespacepb.NameSpan)
	for _, ended := range h.EndedSpans {
		if ended.Entry.Inode == span.Entry.Inode && ended.StartNs < ended.EndNs {
			spansByStart[ended.StartNs] = ended
		}
	}
	for span.GetCause() == namespacepb.EndCause_END_CAUSE_RENAMED {
		span = spansByStart[span.EndNs]
	}
	return span
}

// ErrHistoryIncomplete means that the history which a restore needs has expired, was
// discarded for lack of space, or was never recorded.
var ErrHistoryIncomplete = errors.New("the history is incomplete")

// Directory holds the existing and the former entries of a directory, or of one name in it.
type Directory struct {
	// EndedSpans are sorted by name and then oldest first.
	EndedSpans, OpenSpans []*namespacepb.NameSpan
	CompleteSinceNs       int64
	UpgradedNs            int64
	repeatedUntilNs       int64
	// isOutsideScope is set if OpenSpans has only the result of a lookup.
	isOutsideScope bool
}

// ReadDirectory reads all names if that of entry is empty.
func ReadDirectory(ctx context.Context, c *treeclient.Client, entry treeclient.EntryName) (Directory, error) {
	return ReadDirectoryAt(ctx, c, entry, namespacepb.Instant{})
}

// ReadDirectoryAt is ReadDirectory with a result that is final up to instant.
func ReadDirectoryAt(
	ctx context.Context, c *treeclient.Client, entry treeclient.EntryName, instant namespacepb.Instant,
) (Directory, error) {
	response, err := c.Meta.ListNameSpans(ctx, &namespacepb.ListNameSpansRequest{
		Directory: uint64(entry.Directory), Name: []byte(entry.Name), Caller: c.Caller, TimeNs: instant.TimeNs,
	})
	if err != nil {
		return Directory{}, ConvertReclaimed(err)
	}
	history := Directory{
		CompleteSinceNs: response.CompleteSinceNs, UpgradedNs: response.UpgradedNs,
		repeatedUntilNs: response.RepeatedUntilNs,
	}
	for _, span := range response.Spans {
		if span.EndNs == 0 {
			history.OpenSpans = append(history.OpenSpans, span)
		} else if span.Remover.GetProcessId() != namespacepb.DiscardProcessID {
			history.EndedSpans = append(history.EndedSpans, span)
		}
	}
	return history, nil
}

// readNameHistory is ReadDirectory for a component of a path. A scope allows only lookups in the
// directories above its projects, so a name there has only its present entry.
func readNameHistory(
	ctx context.Context, c *treeclient.Client, name treeclient.EntryName, instant namespacepb.Instant,
) (Directory, error) {
	history, err := ReadDirectoryAt(ctx, c, name, instant)
	if !errors.Is(err, syscall.EACCES) {
		return history, err
	}
	state, lookupErr := c.LookupEntry(ctx, name)
	if lookupErr != nil {
		return history, err
	}
	entry := &namespacepb.Entry{Inode: state.Attributes.Inode, Type: state.Attributes.GetType()}
	spans := []*namespacepb.NameSpan{{Name: []byte(name.Name), Entry: entry}}
	return Directory{OpenSpans: spans, isOutsideScope: true}, nil
}

// VisitHistories calls visit, one call at a time, for root and each directory that is, or was deleted, below
// it. It skips those that have expired or that the user cannot list. directoryPath is relative to root.
func VisitHistories(
	ctx context.Context, w *treeclient.Walk, root ids.Inode,
	visit func(_ ids.Inode, directoryPath *treeclient.Path, _ Directory),
) error {
	var mutex sync.Mutex
	var visitDirectory func(context.Context, ids.Inode, *treeclient.Path) error
	visitDirectory = func(ctx context.Context, directory ids.Inode, directoryPath *treeclient.Path) error {
		history, err := ReadDirectory(ctx, w.Client, treeclient.EntryName{Directory: directory})
		if directory != root && (errors.Is(err, ErrHistoryIncomplete) || errors.Is(err, syscall.EACCES)) {
			return nil // The restore reports this directory if it needs it.
		} else if err != nil {
			return err
		}
		isTemporary := func(span *namespacepb.NameSpan) bool { return namespacepb.IsTemporaryName(span.Name) }
		history.EndedSpans = slices.DeleteFunc(history.EndedSpans, isTemporary)
		history.OpenSpans = slices.DeleteFunc(history.OpenSpans, isTemporary)
		mutex.Lock()
		visit(directory, directoryPath, history)
		mutex.Unlock()
		return w.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
			for _, span := range history.ListSpans() {
				if span.Entry.IsDirectory() && span.Cause != namespacepb.EndCause_END_CAUSE_RENAMED {
					childPath := directoryPath.JoinName(string(span.Name))
					group.Go(func() error { return visitDirectory(ctx, ids.Inode(span.Entry.Inode), childPath) })
				}
			}
			return nil
		})
	}
	return visitDirectory(ctx, root, nil)
}

// ListSpans returns the ended spans, and then the open ones.
func (h Directory) ListSpans() []*namespacepb.NameSpan {
	return slices.Concat(h.EndedSpans, h.OpenSpans)
}

// ConvertReclaimed reports a reclaimed record as ErrHistoryIncomplete.
func ConvertReclaimed(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return fmt.Errorf("%w: this state is no longer retained", ErrHistoryIncomplete)
	}
	return err
}

// ListSpansAt returns the retained entries that existed at instant.
func (h Directory) ListSpansAt(instant namespacepb.Instant) []*namespacepb.NameSpan {
	var spans []*namespacepb.NameSpan
	isListed := make(map[string]bool)
	for _, span := range h.ListSpans() {
		if span.Contains(instant) && !isListed[string(span.Name)] {
			spans, isListed[string(span.Name)] = append(spans, span), true
		}
	}
	return spans
}

// CheckComplete fails if an entry that existed at instant may be missing.
func (h Directory) CheckComplete(instant namespacepb.Instant) error {
	return checkNotBefore(instant, h.CompleteSinceNs)
}

// CheckRecorded fails for a chosen instant at which renames were not recorded yet, or that is ambiguous.
func (h Directory) CheckRecorded(instant namespacepb.Instant) error {
	return cmp.Or(checkNotBefore(instant, h.UpgradedNs), h.CheckUnambiguous())
}

// CheckUnambiguous fails if the cluster time has passed the instant of ReadDirectoryAt twice.
func (h Directory) CheckUnambiguous() error {
	if h.repeatedUntilNs == 0 {
		return nil
	}
	return fmt.Errorf("%w at that time, because the cluster time stepped back from %s; select a revision instead",
		ErrHistoryIncomplete, time.Unix(0, h.repeatedUntilNs).Format(time.RFC3339))
}

func checkNotBefore(instant namespacepb.Instant, earliestNs int64) error {
	if instant.TimeNs < earliestNs {
		return fmt.Errorf("%w before %s", ErrHistoryIncomplete, time.Unix(0, earliestNs).Format(time.RFC3339Nano))
	}
	return nil
}

// GetCopyAccess returns the access that a copy of entry needs.
func GetCopyAccess(entry *namespacepb.Entry) namespacepb.Access {
	switch entry.Type {
	case syscall.S_IFDIR:
		return namespacepb.AccessRead | namespacepb.AccessExecute
	case syscall.S_IFREG:
		return namespacepb.AccessRead
	default:
		return 0
	}
}

// ResolvePastPath returns the inode and the entry that path named at instant, without following a
// symbolic link in the last component.
func (p *AccessChecker) ResolvePastPath(
	ctx context.Context, path string, instant namespacepb.Instant,
) (treeclient.Node, Entry, error) {
	walk := p.client.NewPathWalk(strings.TrimRight(path, "/"))
	walk.Lookup = func(ctx context.Context, name treeclient.EntryName) (metaclient.State, error) {
		entry, err := p.lookupPastEntry(ctx, name, instant)
		if err != nil {
			return metaclient.State{}, err
		}
		// The walk uses only the type and a link's target, which never change.
		p.recordDirectoryName(entry)
		state, err := p.client.Meta.GetState(ctx, entry.GetInode())
		return state, ConvertReclaimed(err)
	}
	name, err := walk.WalkToLastComponent(ctx)
	if err != nil {
		return treeclient.Node{}, Entry{}, err
	}
	var entry Entry
	if name.IsDot() {
		walk.StepOverDot(name.Name)
		entry = NewDotEntry(walk.GetDirectory())
	} else if entry, err = p.lookupPastEntry(ctx, name, instant); err != nil {
		return treeclient.Node{}, Entry{}, err
	}
	state, err := p.ReadPastState(ctx, entry, instant, 0, GetCopyAccess(entry.Span.Entry))
	return treeclient.Node{Path: treeclient.NewPath(path), Entry: name, State: state}, entry, err
}

func (p *AccessChecker) lookupPastEntry(
	ctx context.Context, name treeclient.EntryName, instant namespacepb.Instant,
) (Entry, error) {
	history, err := readNameHistory(ctx, p.client, name, instant)
	if err == nil && !history.isOutsideScope {
		_, err = p.ReadPastState(ctx, NewDotEntry(name.Directory), instant, 0, namespacepb.AccessExecute)
	}
	if err := cmp.Or(err, history.CheckRecorded(instant)); err != nil {
		return Entry{}, err
	}
	if spans := history.ListSpansAt(instant); len(spans) > 0 {
		return Entry{name.Directory, spans[0]}, nil
	}
	return Entry{}, cmp.Or(history.CheckComplete(instant), fmt.Errorf("%w at that time", syscall.ENOENT))
}
