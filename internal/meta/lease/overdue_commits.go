package lease

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A commit that is logged before its deadline can be applied after it, as when the followers' disks stall. Its writer
// may have exited by then, and the next job must not read the state from before that commit. So the leader refuses
// reads of the file from the deadline until the commit has a result.

// loggedCommits has the commits with a deadline that have no result yet. The zero value is ready.
type loggedCommits struct {
	mu sync.Mutex
	// deadlines has their cluster times, by inode.
	deadlines map[uint64][]int64
	// lateResultCount counts the commits that got their result after their deadline.
	lateResultCount atomic.Uint64
}

// logCommand calls Options.Propose, which assigns the command's time.
func (l *Leader) logCommand(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	commit, logged := getCommit(command), &l.loggedCommits
	if commit.GetDeadlineNs() == 0 || commit.DeadlineNs < l.runtime.Now() {
		return l.options.Propose(ctx, command)
	}
	inode, deadlineNs := commit.Inode, commit.DeadlineNs
	logged.mu.Lock()
	if logged.deadlines == nil {
		logged.deadlines = make(map[uint64][]int64)
	}
	logged.deadlines[inode] = append(logged.deadlines[inode], deadlineNs)
	logged.mu.Unlock()

	result, err := l.options.Propose(ctx, command)

	logged.mu.Lock()
	defer logged.mu.Unlock()
	if l.runtime.Now() > deadlineNs {
		logged.lateResultCount.Add(1)
	}
	if deadlines := logged.deadlines[inode]; len(deadlines) == 1 {
		delete(logged.deadlines, inode)
	} else {
		index := slices.Index(deadlines, deadlineNs)
		logged.deadlines[inode] = slices.Delete(deadlines, index, index+1)
	}
	return result, err
}

// checkOverdueCommits follows the read of state, which may be nil. lateResultCount is the value from before that read.
func (l *Leader) checkOverdueCommits(state *namespacepb.InodeState, lateResultCount uint64) error {
	inode, logged := state.GetAttributes().GetInode(), &l.loggedCommits
	logged.mu.Lock()
	defer logged.mu.Unlock()
	deadlines := logged.deadlines[inode]
	isOverdue := len(deadlines) > 0 && slices.Min(deadlines) < l.runtime.Now()
	if isOverdue || logged.lateResultCount.Load() != lateResultCount {
		return fserr.New(fserr.Unavailable, "a read of inode %d may have missed an overdue commit", inode)
	}
	return nil
}
