package lockqueue

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// inheritedNoticeID stands for the notices that only the previous leader knew.
	inheritedNoticeID = 0
	// inheritedNoticeDuration lets the clients repeat those to the new leader.
	inheritedNoticeDuration = 2 * namespacepb.CloseNoticeInterval
)

// CloseNotices has the namespacepb.CloseNotice records of one leader. It is safe for concurrent use.
type CloseNotices struct {
	startTime time.Time

	mu       sync.Mutex
	expiries map[ids.Inode]map[uint64]time.Time
}

// NewCloseNotices returns the empty table of a term that begins now.
func NewCloseNotices() *CloseNotices {
	return &CloseNotices{startTime: time.Now(), expiries: make(map[ids.Inode]map[uint64]time.Time)}
}

// RecordNotice adds, extends or removes a notice.
func (n *CloseNotices) RecordNotice(inode ids.Inode, notice *namespacepb.CloseNotice) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if notice.IsWithdrawn {
		delete(n.expiries[inode], notice.Id)
		return
	}
	if n.expiries[inode] == nil {
		n.expiries[inode] = make(map[uint64]time.Time)
	}
	n.expiries[inode][notice.Id] = time.Now().Add(namespacepb.CloseNoticeTimeout)
}

// ListIDs returns the notices of inode.
func (n *CloseNotices) ListIDs(inode ids.Inode) (noticeIDs []uint64) {
	if time.Since(n.startTime) < inheritedNoticeDuration {
		noticeIDs = append(noticeIDs, inheritedNoticeID)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.AppendSeq(noticeIDs, maps.Keys(n.expiries[inode]))
}

// RemoveExpired removes the notices that were not repeated in time.
func (n *CloseNotices) RemoveExpired(now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.expiries, func(_ ids.Inode, expiries map[uint64]time.Time) bool {
		maps.DeleteFunc(expiries, func(_ uint64, expiry time.Time) bool { return now.After(expiry) })
		return len(expiries) == 0
	})
}
