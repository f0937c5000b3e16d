package fuse

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// FUSE has no notification that moves a dentry. But if a LOOKUP returns a directory that the kernel has under another
// name, the kernel moves that dentry, with its mounts and working directories. So a child process looks up the new
// path of a directory that another mount has renamed. A thread of the mount could keep a killed mount from exiting.

const (
	// moveTimeout bounds a move. The kernel only tries the locks for it, so a move can need several attempts.
	moveTimeout       = 5 * time.Second
	moveRetryInterval = 10 * time.Millisecond
	maxMoveAttempts   = 10
	// deadlockCheckInterval is how long a LOOKUP and the child process of a move can wait for each other.
	deadlockCheckInterval = 50 * time.Millisecond
	// moveRetention exceeds the time for which a request from before a move can remain unanswered.
	moveRetention = time.Minute

	// moveScript waits until the mount knows its process id. The LOOKUP of "$2" follows the move.
	moveScript = `read -r line; test -e "$1"; status=$?; test -e "$2"; exit $status`
)

// moveEndName is the name in the root directory that moveScript looks up last.
var moveEndName = aliasPrefix + "move-end"

// moveDestination is where a move puts a dentry.
type moveDestination bool

const (
	toCurrentPath moveDestination = false
	// toHiddenName only frees the former name. findMovedNode completes the move once the directory has mounts.
	toHiddenName moveDestination = true
)

// dentryMove is the move of the dentry of node from a former dentry key.
type dentryMove struct {
	node      *kernelNode
	startTime time.Time
	// followsFailure is set if the previous move from the same dentry key has failed.
	followsFailure bool
	// hasMounts is set if something was mounted on or below node at startTime.
	hasMounts bool
	// wasAtFormerKey is set if directoryNodes had node there at startTime.
	wasAtFormerKey bool
	// finished is closed once err, endTime and endRequestID are set.
	finished chan struct{}
	endTime  time.Time
	err      error
	// replyTime precedes the kernel's move. It is nil before that.
	replyTime atomic.Pointer[time.Time]
	// endRequestID exceeds the ids of all requests that the kernel sent while the dentry had its former key.
	endRequestID atomic.Uint64
}

// departure says that the dentry of a move with mounts may have been at a key.
type departure struct {
	dentryKey
	move *dentryMove
}

// moveHelper is a child process that moves node to path.
type moveHelper struct {
	node *kernelNode
	path string
}

// dentryMoves has the running and recent moves.
type dentryMoves struct {
	// mu serializes the changes of byFormerKey.
	mu          sync.Mutex
	byFormerKey table[dentryKey, *dentryMove]
	// departures has each key that a directory with mounts has recently left. A key can have several, unlike in
	// byFormerKey, because a slow LOOKUP can hold the dentry of any of them.
	departures table[departure, struct{}]
	// helpers has the running child processes. lastHelperRequestID is the id of their latest LOOKUP.
	helpers             table[threadID, moveHelper]
	lastHelperRequestID atomic.Uint64
	// restartedCalls has the calls that have got ESTALE for a move, until their second path walk ends.
	restartedCalls table[threadID, *deferredError]
}

// canRestartWalk reports whether ESTALE makes the kernel repeat the path walk of call, which it does only once.
func (m *dentryMoves) canRestartWalk(thread threadID, call systemcall.Call) bool {
	restarted := m.restartedCalls.get(thread)
	return restarted == nil || restarted.call != call || !slices.Equal(restarted.walks, call.ReadWalks())
}

// finishWalk notes that a path walk of thread has ended.
func (m *dentryMoves) finishWalk(thread threadID) {
	if m.restartedCalls.get(thread) != nil {
		m.restartedCalls.remove(thread)
	}
}

func (m *dentryMoves) findMove(former dentryKey) *dentryMove {
	if m.byFormerKey.size.Load() == 0 {
		return nil
	}
	return m.byFormerKey.get(former)
}

// hasRecentMove reports whether a node of the directory number has moved within moveRetention.
func (m *dentryMoves) hasRecentMove(number ids.Inode) bool {
	for _, move := range m.byFormerKey.All {
		if move.node.inode.number == number {
			return true
		}
	}
	return false
}

// hasMovedWithMounts reports whether directory has had mounts at a move within moveRetention.
func (m *dentryMoves) hasMovedWithMounts(directory *kernelNode) bool {
	for left := range m.departures.All {
		if left.move.node == directory {
			return true
		}
	}
	return false
}

// addMove records a move from former. The caller holds mu.
func (m *dentryMoves) addMove(former dentryKey, move *dentryMove) {
	m.byFormerKey.replace(former, move)
	if move.hasMounts {
		m.departures.replace(departure{former, move}, struct{}{})
	}
}

// mayAffectLookup reports whether a recent move may concern the LOOKUP requestID of a dentry key.
func (m *dentryMoves) mayAffectLookup(at dentryKey, requestID uint64) bool {
	for former, move := range m.byFormerKey.All {
		if former == at || move.mayFollow(requestID) {
			return true
		}
	}
	return false
}

// findHelperNode returns the node that thread moves, or nil if it is not such a child process.
func (m *dentryMoves) findHelperNode(thread threadID) *kernelNode {
	if m.helpers.size.Load() == 0 {
		return nil
	}
	return m.helpers.get(thread).node
}

// recordReply notes that a LOOKUP is about to return directory at another dentry key than former.
func (m *dentryMoves) recordReply(directory *kernelNode, former dentryKey) {
	if move := m.findMove(former); move != nil && move.node == directory {
		move.replyTime.CompareAndSwap(nil, new(time.Now()))
	}
	for left := range m.departures.All {
		if left.move.node == directory && !left.move.isFinished() {
			m.departures.replace(departure{former, left.move}, struct{}{})
		}
	}
}

// wasAncestor reports whether directory was levelCount levels above the first node of ancestry before a recent move.
func (m *dentryMoves) wasAncestor(directory *kernelNode, ancestry []*kernelNode, levelCount int) bool {
	for former, move := range m.byFormerKey.All {
		lowerLevels := slices.Index(ancestry, move.node)
		upperLevels := slices.Index(former.parent.listAncestry(), directory)
		if lowerLevels >= 0 && upperLevels >= 0 && lowerLevels+1+upperLevels == levelCount {
			return true
		}
	}
	return false
}

// hasLeftDuring reports whether a node of ancestry may have been below directory when the kernel sent requestID.
func (m *dentryMoves) hasLeftDuring(requestID uint64, directory *kernelNode, ancestry []*kernelNode) bool {
	for former, move := range m.byFormerKey.All {
		if move.mayFollow(requestID) && slices.Contains(ancestry, move.node) &&
			slices.Contains(former.parent.listAncestry(), directory) {
			return true
		}
	}
	return false
}

// mayHideMounts reports whether a move with mounts may have crossed a dentry key during a scan that began at
// scanTime. Such a scan can read the mount tables before the move, and compare them with the path after it.
func (m *dentryMoves) mayHideMounts(at dentryKey, scanTime time.Time) bool {
	overlaps := func(other *dentryKey) bool {
		return mountpoint.IsWithin(other.getPath(), at.getPath()) || mountpoint.IsWithin(at.getPath(), other.getPath())
	}
	for left := range m.departures.All {
		if move := left.move; (!move.isFinished() || !move.endTime.Before(scanTime)) &&
			(overlaps(&left.dentryKey) || overlaps(move.node.dentryKey.Load())) {
			return true
		}
	}
	return false
}

func (m *dentryMoves) removeExpired(now time.Time) {
	for left := range m.departures.All {
		if now.Sub(left.move.startTime) > moveRetention {
			m.departures.remove(left)
		}
	}
	for thread, call := range m.restartedCalls.All {
		if procfs.HasExited(thread) {
			m.restartedCalls.removeValue(thread, call)
		}
	}
	for former, move := range m.byFormerKey.All {
		if now.Sub(move.startTime) > moveRetention {
			m.byFormerKey.removeValue(former, move)
		}
	}
}

func (m *dentryMove) isFinished() bool {
	select {
	case <-m.finished:
		return true
	default:
		return false
	}
}

func (m *dentryMove) hasFailed() bool { return m.isFinished() && m.err != nil }

// mayFollow reports whether the kernel may have sent the request requestID before the move, which may be nil.
func (m *dentryMove) mayFollow(requestID uint64) bool {
	return m != nil && requestID < m.endRequestID.Load()
}

// certainlyFollows reports whether the dentry was still at its former key at requestTime.
func (m *dentryMove) certainlyFollows(requestTime time.Time) bool {
	replyTime := m.replyTime.Load()
	return m.wasAtFormerKey && replyTime != nil && requestTime.Before(*replyTime)
}

// waitForSuccess reports whether the dentry of move has left its former key within moveTimeout. at is zero, or the
// dentry key of the waiting LOOKUP. If a rename has restored that name, the child process can wait for that LOOKUP.
func (m *dentryMoves) waitForSuccess(ctx context.Context, move *dentryMove, at dentryKey) bool {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout) // The child may wait uninterruptibly for a lock.
	defer cancel()
	for {
		select {
		case <-move.finished:
			return move.err == nil
		case <-ctx.Done():
			return false
		case <-time.After(deadlockCheckInterval):
			if at.parent != nil && m.isMovingThrough(move.node, at.getPath()) {
				return false
			}
		}
	}
}

// isMovingThrough reports whether a child process is moving directory to or below path.
func (m *dentryMoves) isMovingThrough(directory *kernelNode, path string) bool {
	for _, helper := range m.helpers.All {
		if helper.node == directory && mountpoint.IsWithin(helper.path, path) {
			return true
		}
	}
	return false
}

// startMove begins to move the dentry of directory from former to destination, unless a move is in progress.
func (fs *fileSystem) startMove(
	directory *kernelNode, former dentryKey, destination moveDestination, requestTime time.Time,
) *dentryMove {
	hasMounts := destination == toCurrentPath &&
		(fs.moves.hasMovedWithMounts(directory) || fs.hasMounts(former, requestTime))
	fs.moves.mu.Lock()
	defer fs.moves.mu.Unlock()
	move := &dentryMove{node: directory, startTime: time.Now(), hasMounts: hasMounts, finished: make(chan struct{})}
	if previous := fs.moves.findMove(former); previous != nil && previous.node == directory {
		if !previous.isFinished() {
			return previous
		}
		move.followsFailure = previous.err != nil
	}
	move.wasAtFormerKey = fs.directoryNodes.get(former) == directory
	move.endRequestID.Store(math.MaxUint64)
	fs.moves.addMove(former, move)
	go func() {
		defer close(move.finished)
		ctx, cancel := context.WithTimeout(fs.requests.Context(), moveTimeout)
		defer cancel()
		if move.err = fs.moveDentry(ctx, move, former, destination); move.err != nil {
			fs.options.Logger.Warn("cannot give a renamed directory its new path in the kernel",
				"former_path", former.getPath(), "error", move.err)
		}
		move.endRequestID.CompareAndSwap(math.MaxUint64, fs.moves.lastHelperRequestID.Load())
		move.endTime = time.Now()
	}()
	return move
}

func (fs *fileSystem) moveDentry(
	ctx context.Context, move *dentryMove, former dentryKey, destination moveDestination,
) error {
	directory, hidden := move.node, dentryKey{former.parent, getHiddenName(move.node)}
	if destination == toHiddenName && fs.runMoveHelper(ctx, directory, hidden.getPath()) == nil {
		return nil
	}
	hasHiddenName := false
	for attempt := 1; ; attempt++ {
		path, err := fs.readDirectoryPath(ctx, directory.inode.number)
		if err == nil {
			if err = fs.runMoveHelper(ctx, directory, path); err == nil {
				return nil
			}
		}
		// A hidden name frees the former one, as two exchanged directories need, and one without a path on this mount.
		if !hasHiddenName && former != hidden && fs.hasMounts(former, time.Now()) &&
			fs.runMoveHelper(ctx, directory, hidden.getPath()) == nil {
			hasHiddenName = true
			move.endRequestID.Store(fs.moves.lastHelperRequestID.Load())
		}
		hasNoPath := errors.Is(err, syscall.ENOENT)
		if hasNoPath && hasHiddenName {
			return nil
		}
		// After a reply the mount has recorded the new key, so giving up would hide the move from checkAncestry.
		isExhausted := attempt >= maxMoveAttempts && move.replyTime.Load() == nil
		if hasNoPath || isExhausted || !ctxtime.Sleep(ctx, time.Duration(attempt)*moveRetryInterval) {
			return err
		}
	}
}

func getHiddenName(directory *kernelNode) string {
	return aliasPrefix + "moved-" + strconv.FormatUint(uint64(directory.id), 10)
}

// runMoveHelper looks up path, which starts at the mount's root, in a child process whose LOOKUP returns directory.
func (fs *fileSystem) runMoveHelper(ctx context.Context, directory *kernelNode, path string) error {
	root := fs.getRootPath()
	child := exec.CommandContext(ctx, "/bin/sh", "-c", moveScript, "vulcan-move", root+path, root+"/"+moveEndName)
	child.Env, child.Dir = []string{}, "/"
	input, err := child.StdinPipe()
	if err == nil {
		err = child.Start()
	}
	if err == nil {
		fs.moves.helpers.replace(threadID(child.Process.Pid), moveHelper{directory, path})
		defer fs.moves.helpers.remove(threadID(child.Process.Pid))
		err = errors.Join(input.Close(), child.Wait())
	}
	if err != nil {
		return fmt.Errorf("look up %q in a child process: %s", path, err.Error()) // Its errno is not that of path.
	}
	return nil
}

// lookUpForMove serves a LOOKUP by the child process that moves directory. It checks no permission.
func (fs *fileSystem) lookUpForMove(
	ctx *requestContext, header *fuse.InHeader, at dentryKey, directory *kernelNode, out *fuse.EntryOut,
) fuse.Status {
	fs.moves.lastHelperRequestID.Store(ctx.id)
	switch at.name {
	case moveEndName:
		return fuse.ENOENT
	case getHiddenName(directory):
		fs.replyWithDirectory(ctx.thread, at, directory.inode.file.GetState(), directory, out)
		return fuse.OK
	}
	state, err := fs.client.Meta.Lookup(ctx, nil, at.parent.inode.number, at.name)
	if status, isAnswered := fs.moveDisplacedDirectory(ctx, header, at, state, err, out); isAnswered {
		return status
	}
	if err != nil || !state.IsDirectory() {
		return fuse.EINTR // The path has changed again. This error drops no dentry.
	}
	fs.replyWithDirectory(ctx.thread, at, state, fs.findMovedNode(ctx.thread, state.GetInode(), at), out)
	return fuse.OK
}

// readParent returns the current parent of the directory number, or ENOENT if that directory has been removed.
func (fs *fileSystem) readParent(ctx context.Context, number ids.Inode) (ids.Inode, error) {
	state, err := fs.client.Meta.GetState(ctx, number)
	if errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.LinkCount == 0 {
		return 0, syscall.ENOENT
	}
	return ids.Inode(state.GetParent()), err
}

// readDirectoryPath returns the current path of the directory number from the mount's root. It returns ENOENT if
// the directory has been removed or is outside Options.Subdirectory.
func (fs *fileSystem) readDirectoryPath(ctx context.Context, number ids.Inode) (path string, _ error) {
	for root := fs.helperDirectory.node.inode.number; number != root; {
		if number == ids.RootInode || len(path) > unix.PathMax {
			return "", syscall.ENOENT
		}
		parent, err := fs.readParent(ctx, number)
		if err != nil {
			return "", err
		}
		name, err := fs.findDirectoryName(ctx, parent, number)
		if err != nil {
			return "", err
		}
		number, path = parent, "/"+name+path
	}
	return path, nil
}

// findDirectoryName returns the name of the directory number in parent. It lists parent only if no known name fits.
func (fs *fileSystem) findDirectoryName(ctx context.Context, parent, number ids.Inode) (string, error) {
	for _, n := range fs.listNodes(number) {
		if at := n.dentryKey.Load(); at != nil && at.parent.inode.number == parent && fs.isEntryCurrent(ctx, n) {
			return at.name, nil
		}
	}
	for afterName := []byte(nil); ; {
		request := &namespacepb.ReadDirectoryRequest{Directory: uint64(parent), AfterName: afterName}
		page, err := fs.client.Meta.ReadDirectory(ctx, request)
		if err != nil {
			return "", err
		}
		for _, entry := range page.Entries {
			if afterName = entry.Name; ids.Inode(entry.Entry.Inode) == number {
				return string(entry.Name), nil
			}
		}
		if page.End {
			return "", fmt.Errorf("directory %d has left directory %d during the search", number, parent)
		}
	}
}
