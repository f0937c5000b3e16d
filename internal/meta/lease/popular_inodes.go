package lease

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

// An inode is popular if many clients have leased its state or contents since their last change. It joins the filter
// of stable keys long before the stable period ends, because each job on each client would otherwise make a call to
// each shard of a new software tree. Popularity decides only what is logged, and so has no part in safety.

const (
	// popularPeriodDivisor is the stable period over the time for which a popular inode must be unchanged.
	popularPeriodDivisor = 12
	// maxPopularInodes leaves half of the filter to the other inodes.
	maxPopularInodes = maxStableKeyHashes / 2
)

// popularInodes has the popular inodes without a stable key. table.mu guards it.
type popularInodes struct {
	minHolderCount int
	byNumber       map[ids.Inode]popularInode
}

type popularInode struct {
	ctimeNs int64
	// wasListed means that listPopularInodesLocked has returned the inode with this ctime.
	wasListed bool
}

// isPopular accepts nil.
func (p *popularInodes) isPopular(record *keyRecord) bool {
	return record != nil && (record.key.Kind == leasepb.KindState || record.key.Kind == leasepb.KindContents) &&
		(record.isBroadcast || len(record.holders) >= p.minHolderCount)
}

// recordShortGrant must follow the grant of a short lease on the key of record.
func (p *popularInodes) recordShortGrant(record *keyRecord, ctimeNs int64) {
	if inode := record.key.Inode; p.isPopular(record) && p.byNumber[inode].ctimeNs != ctimeNs &&
		len(p.byNumber) < maxPopularInodes {
		p.byNumber[inode] = popularInode{ctimeNs: ctimeNs}
	}
}

// listPopularInodesLocked returns the popular inodes that have not changed within minAge. newCtimeNs is the latest
// ctime of those that it returns for the first time, or 0. An inode stays until a client takes its stable key, which
// can need several calls.
func (t *table) listPopularInodesLocked(minAge time.Duration) (inodes []ids.Inode, newCtimeNs int64) {
	p, maxCtimeNs := &t.popularInodes, t.runtime.Now()-int64(minAge)
	for number, inode := range p.byNumber {
		isPopular := p.isPopular(t.records[leasepb.MakeStateKey(number)]) ||
			p.isPopular(t.records[leasepb.MakeContentsKey(number)])
		switch {
		case !isPopular || inode.wasListed && t.stable.recorded[number]:
			delete(p.byNumber, number)
		case inode.ctimeNs <= maxCtimeNs:
			if inodes = append(inodes, number); !inode.wasListed {
				newCtimeNs = max(newCtimeNs, inode.ctimeNs)
				p.byNumber[number] = popularInode{ctimeNs: inode.ctimeNs, wasListed: true}
			}
		}
	}
	return inodes, newCtimeNs
}
