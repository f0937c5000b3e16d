package lease

import (
	"cmp"
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A mount that has a file open for reading or appending holds its state key or its reader key. It answers a recall of
// either by requesting the reader key, and acknowledges only afterwards. Propose uses that twice:
//
//   - Before a commit, to learn whether the previous version was read after the commit's last write.
//   - After a commit, to make those mounts give their kernels the new size.
//
// An open that starts after the write never depends on a report. It gets its version in one of three ways:
//
//   - From a lease, whose holder the leader queries.
//   - From the leader without a lease, which recordUnleasedRead counts as a read.
//   - From a follower, which first asks the leader for its commit index. That calls RecordUnknownReaders.

// anonymousHolder stands for the readers that name no holder.
const anonymousHolder HolderID = math.MaxUint64

// readerRenewalDelay exceeds the interval at which a mount checks the leases of its open files.
const readerRenewalDelay = 350 * time.Millisecond

// readTimes has the latest read of a file, and the latest by any other holder than that one's.
type readTimes struct {
	latestHolder            HolderID
	latestNs, otherHolderNs int64
}

func (r *readTimes) recordRead(id HolderID, timeNs int64) {
	switch {
	case id == r.latestHolder:
		r.latestNs = max(r.latestNs, timeNs)
	case timeNs > r.latestNs:
		*r = readTimes{latestHolder: id, latestNs: timeNs, otherHolderNs: r.latestNs}
	default:
		r.otherHolderNs = max(r.otherHolderNs, timeNs)
	}
}

func (r *readTimes) getLatestExcept(id HolderID) int64 {
	if id == r.latestHolder {
		return r.otherHolderNs
	}
	return r.latestNs
}

// grantReaderKey adds the reader key of inode to update. The key has no value, so no revocation refuses it.
func (t *table) grantReaderKey(request *namespacepb.LeaseRequest, inode ids.Inode, update *namespacepb.LeaseUpdate) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h, key := t.holders[HolderID(request.Holder)], leasepb.MakeReaderKey(inode)
	// A slow holder gets the key only for a file that it has opened.
	if h != nil && (request.ReadTimeNs != 0 || t.runtime.ReadMonotonicClock() >= h.recallHistory.restrictedUntil) {
		t.addLeaseLocked(key, heldLease{holder: h}).readTimes.recordRead(h.id, request.ReadTimeNs)
		update.Grants = append(update.Grants, &namespacepb.LeaseGrant{Key: key.Encode()})
	}
}

// keepRequesterAsReader gives the reader key to a client that mutates an open file. It must precede revokeKeys, which
// ends that client's state lease without a recall. The client need not learn of the key, because it answers any recall.
func (r *revocation) keepRequesterAsReader(request *namespacepb.MutateRequest) {
	if request == nil || !r.request.GetIsFileOpen() {
		return
	}
	t := r.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.holders[r.requester]; h != nil {
		t.addLeaseLocked(leasepb.MakeReaderKey(request.GetRoutingInode()), heldLease{holder: h})
	}
}

// RecordUnknownReaders notes that a client has been told that the leader is busy, or reads from a follower.
// Such a client takes no reader leases for a while.
func (l *Leader) RecordUnknownReaders() {
	const reportDelay = time.Second
	l.unreportedReadsEnd.Store(int64(l.runtime.ReadMonotonicClock() + leasepb.BusyHintDuration + reportDelay))
}

// IsReadRecorded reports whether only the leader may return attributes, because it must know each reader.
// That holds for empty files, so that new files keep the order of their writes on a busy shard too, which an index
// and its data file need. attributes may be nil.
func IsReadRecorded(attributes *namespacepb.Attributes) bool {
	return attributes.GetType() == syscall.S_IFREG && attributes.Size == 0
}

// mayHaveUnreportedReads reports whether a client may have read inode since writeTimeNs without a record.
func (l *Leader) mayHaveUnreportedReads(inode ids.Inode, writeTimeNs int64) bool {
	end := time.Duration(l.unreportedReadsEnd.Load())
	if l.duration != 0 && (end == 0 || l.toMonotonicTime(writeTimeNs) >= end) {
		return false
	}
	stored, err := l.newReader().ReadInode(inode)
	return err != nil || !IsReadRecorded(stored.GetAttributes())
}

// recordUnleasedRead counts a client that gets the attributes of a file as a reader, unless update has a key by
// which a query reaches it. update and attributes may be nil.
func (t *table) recordUnleasedRead(
	request *namespacepb.LeaseRequest, update *namespacepb.LeaseUpdate, attributes *namespacepb.Attributes,
) {
	isOnFile := func(grant *namespacepb.LeaseGrant) bool { return grant.Key.Inode == attributes.Inode }
	// Without leases, mayHaveUnreportedReads covers the other files.
	if attributes.GetType() != syscall.S_IFREG || t.duration == 0 && !IsReadRecorded(attributes) ||
		slices.ContainsFunc(update.GetGrants(), isOnFile) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	now, record := t.runtime.ReadMonotonicClock(), t.getRecordLocked(leasepb.MakeReaderKey(ids.Inode(attributes.Inode)))
	record.readTimes.recordRead(cmp.Or(HolderID(request.GetHolder()), anonymousHolder), t.runtime.Now())
	record.readTimesExpiry = now + leasepb.ReadRetention
	t.retireLocked(record, now)
}

// grantUnleasedTarget adds the reader key of a file to the response of a lookup whose name is contended. That
// spares an open the request, and unlike a state key it does not delay the next replacement of the name.
func (l *Leader) grantUnleasedTarget(request *namespacepb.LeaseRequest, response *namespacepb.LookupResponse) {
	update, attributes := response.Lease, response.State.GetAttributes()
	isEntry := func(grant *namespacepb.LeaseGrant) bool { return grant.Entry != nil }
	if update == nil || attributes == nil || attributes.GetType() != syscall.S_IFREG ||
		slices.ContainsFunc(update.Grants, isEntry) {
		return
	}
	inode, previousGrants := ids.Inode(attributes.Inode), update.Grants
	l.grantReaderKey(request, inode, update)
	// A commit between the lookup and the grant has announced nothing to this holder.
	if stored, _ := l.newReader().ReadInode(inode); stored.GetAttributes().GetCtimeNs() != attributes.CtimeNs {
		update.Grants = previousGrants
	}
}

// listPossibleReadersLocked returns the holders that could open inode without a call, possibly repeated.
// Holders that it omits could do so until lastUseTime.
func (t *table) listPossibleReadersLocked(inode ids.Inode) (holders []*holder, lastUseTime time.Duration) {
	holders, isComplete := t.formerReaders.listHolders(inode)
	lastUseTime = t.formerReaders.forgottenTime
	for _, kind := range readableKinds {
		record := t.records[leasepb.Key{Inode: inode, Kind: kind}]
		if record == nil {
			continue
		}
		isComplete = isComplete && !record.isBroadcast
		for _, lease := range record.holders {
			holders = append(holders, lease.holder)
		}
		for _, pending := range record.pending {
			holders = append(holders, pending.holder)
		}
	}
	if !isComplete {
		return t.listHoldersLocked(), max(lastUseTime, t.removedHolderUseTime)
	}
	return holders, lastUseTime
}

// queryReaders makes the other clients report their reads of a file, if commit has a tentative mtime.
// commit may be nil. It must precede revokeKeys, whose recalls then share its round trip.
func (r *revocation) queryReaders(commit *namespacepb.Commit) {
	if !commit.GetIsMtimeTentative() {
		return
	}
	t, key := r.table, leasepb.MakeReaderKey(ids.Inode(commit.Inode))
	t.mu.Lock()
	defer t.mu.Unlock()
	now, writeTime := t.runtime.ReadMonotonicClock(), t.toMonotonicTime(commit.Changes.GetMtimeNs())
	r.readerRecord = r.blockKeyLocked(key)
	isQueried := map[HolderID]bool{r.requester: true}
	holders, lastUseTime := t.listPossibleReadersLocked(key.Inode)
	for _, h := range holders {
		lastUseTime = max(lastUseTime, h.lastUseTime)
		if !isQueried[h.id] && !h.isRemoved && h.getLatestExpiry() > writeTime {
			isQueried[h.id] = true
			// A holder whose leases have expired since the write still polls for recalls.
			query := heldLease{holder: h}.addRecall(key.Encode(), false)
			// After ReadRetention no answer can keep the mtime, so the retries of a commit stop waiting.
			query.deadline = min(now+t.duration, writeTime+leasepb.ReadRetention)
			r.queries = append(r.queries, query)
		}
	}
	r.hasUnknownReader = lastUseTime != 0 && lastUseTime > writeTime
	r.awaited, r.awaitsReaders = append(r.awaited, r.queries...), len(r.queries) > 0
}

func (t *table) toMonotonicTime(clusterTimeNs int64) time.Duration {
	return t.runtime.ReadMonotonicClock() - time.Duration(t.runtime.Now()-clusterTimeNs)
}

// resolveModifyTime returns command without its tentative mtime if another client may have read the file
// since that time. Whatever that client built from the previous version would count as up to date forever.
// It must follow all waits of the command, during which further reads can occur.
func (l *Leader) resolveModifyTime(r *revocation, command *shardpb.Command) *shardpb.Command {
	mtimeNs := getCommit(command).GetChanges().GetMtimeNs()
	if r.readerRecord == nil || mtimeNs == 0 {
		return command
	}
	isUnanswered := func(query recall) bool {
		return query.holder.getAcknowledgedSequence() < query.sequence || query.holder.unreportedReadTimeNs > mtimeNs
	}
	l.mu.Lock()
	mayBeRead := r.hasUnknownReader || r.readerRecord.readTimes.getLatestExcept(r.requester) > mtimeNs ||
		slices.ContainsFunc(r.queries, isUnanswered) ||
		time.Duration(l.runtime.Now()-mtimeNs) > leasepb.ReadRetention || // No record of a read lasts longer.
		l.toMonotonicTime(mtimeNs) < max(l.readerReturnTime, l.inherited.expiry)
	l.mu.Unlock()
	if mayBeRead || l.mayHaveUnreportedReads(ids.Inode(getCommit(command).Inode), mtimeNs) {
		command = command.CloneVT()
		commit := getCommit(command)
		commit.Changes.MtimeNs, commit.Changes.MtimeNow, commit.CtimeNs = nil, true, 0
	}
	return command
}

// getCommit returns nil unless command publishes a version.
func getCommit(command *shardpb.Command) *namespacepb.Commit {
	if commit := command.GetMutation().GetRequest().GetCommit(); !commit.GetDraft() {
		return commit
	}
	return nil
}

// announceSize runs after a commit whose result is state. It returns when the other mounts' readers and appenders
// have its size, or after one lease duration. After an error the client repeats the
// commit, which announces its logged result again.
func (l *Leader) announceSize(ctx context.Context, requester HolderID, state *namespacepb.InodeState) error {
	// Only an extension waits for the readers of an earlier term, which would otherwise delay every rewrite.
	if state.GetVersion().GetExtendsFrom() != state.GetVersion().GetNumber() {
		if err := l.waitUntil(ctx, l.readerReturnTime); err != nil {
			return err
		}
	}
	t := &l.table
	r := revocation{table: t, awaitsReaders: true}
	t.mu.Lock()
	if record := t.records[leasepb.MakeReaderKey(ids.Inode(state.GetAttributes().GetInode()))]; record != nil {
		now, previousCount := t.runtime.ReadMonotonicClock(), len(record.pending)
		t.recallLocked(record, func(lease heldLease) bool { return lease.holder.id == requester }, now)
		for index := previousCount; index < len(record.pending); index++ {
			issued := &record.pending[index]
			issued.deadline = min(issued.holder.getLatestExpiry(), max(issued.holder.expiry, now+t.duration))
		}
		t.retireLocked(record, now)
		r.awaited = slices.DeleteFunc(slices.Clone(record.pending),
			func(pending recall) bool { return pending.holder.id == requester })
	}
	t.mu.Unlock()
	return r.waitForRecalls(ctx)
}
