package namespace

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// maxEndedRows bounds how long one EndSessions command delays the shard's log.
const maxEndedRows = 512

// sessionEnd is the progress of one EndSessions command.
type sessionEnd struct {
	*execution
	// Earlier commands of the same request have deleted the rows below resumeKey.
	resumeKey key
	rowCount  int
	// keepsLocks may be set only for ranges of one session, whose locks are its last rows.
	keepsLocks bool
}

func (r Reader) checkSessionIsLive(session ids.SessionID) error {
	// Format 1 stored one row per ended session.
	_, hasEnded, err := readValue(r.database, r.makeSessionKey(session).addBytes(sessionRowEnded))
	if err == nil && !hasEnded {
		err = r.scanEndedRanges(uint64(session), uint64(session), func(key, uint64, uint64) error {
			hasEnded = true
			return nil
		})
	}
	if hasEnded || uint64(session) < r.shard.EndedBelow {
		return fserr.New(fserr.SessionExpired, "session %d has ended", session)
	}
	return err
}

// scanEndedRanges visits the stored ranges of ended sessions that overlap [lowest, highest].
func (r Reader) scanEndedRanges(lowest, highest uint64, visit func(k key, first, last uint64) error) error {
	rows := r.makeKey(tableEndedSessions).getPrefixRange()
	rows.start = rows.start.addNumber(lowest)
	return scanValues(r.database, rows, func(k key, value []byte) error {
		first := binary.BigEndian.Uint64(value)
		if first > highest {
			return errStopScan
		}
		return visit(k, first, k.getNumber(tableKeyLength))
	})
}

// endSessions sets Result.ResumeKey if rows remain, and must then be repeated with
// that key. A session's channels sort before its locks and holds, so it can no
// longer mutate by the time that the first of those is released.
func (e *execution) endSessions(request *namespacepb.EndSessionsRequest, resumeKey []byte) error {
	e.machine.sequences.removeAll()
	end := &sessionEnd{execution: e, resumeKey: resumeKey}
	if err := end.endSessionsBelow(request.EndedBelow); err != nil || e.result.ResumeKey != nil {
		return err
	}
	end.keepsLocks = request.KeepsLocks && e.isAtLeast(version.Format2)
	for _, session := range slices.Sorted(slices.Values(request.Sessions)) {
		// EndedBelow can have passed a session whose locks an earlier command kept.
		if session < e.shard.EndedBelow && !e.isAtLeast(version.Format3) {
			continue
		}
		if err := end.endRange(session, session); err != nil || e.result.ResumeKey != nil {
			return err
		}
		if !e.isAtLeast(version.Format2) {
			endedKey := e.makeSessionKey(ids.SessionID(session)).addBytes(sessionRowEnded)
			if err := e.batch.Set(endedKey, nil, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *sessionEnd) endSessionsBelow(limit uint64) error {
	if limit <= e.shard.EndedBelow {
		return nil
	}
	if err := e.endRange(e.shard.EndedBelow, limit-1); err != nil || e.result.ResumeKey != nil {
		return err
	}
	// EndedBelow replaces the range that now begins at it.
	err := e.scanEndedRanges(limit-1, limit-1, func(k key, _, last uint64) error {
		limit = last + 1
		return e.batch.Delete(k, nil)
	})
	if err != nil {
		return err
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) { shard.EndedBelow = limit })
}

// deleteRowsOfEndedSessions releases, in one command, all the locks that Format2 has left below EndedBelow.
func (e *execution) deleteRowsOfEndedSessions() error {
	end := &sessionEnd{execution: e, rowCount: math.MinInt}
	return end.deleteRows(keyRange{
		start: e.makeSessionKey(0), end: e.makeSessionKey(ids.SessionID(e.shard.EndedBelow)),
	})
}

// endRange ends the sessions in [first, last].
func (e *sessionEnd) endRange(first, last uint64) error {
	rows := keyRange{start: e.makeSessionKey(ids.SessionID(first)), end: e.makeSessionKey(ids.SessionID(last + 1))}
	switch {
	case bytes.Compare(e.resumeKey, rows.end) >= 0:
		return nil
	case bytes.Compare(e.resumeKey, rows.start) >= 0:
		rows.start = e.resumeKey
	case e.isAtLeast(version.Format2) && first >= e.shard.EndedBelow:
		if err := e.recordEndedRange(first, last); err != nil {
			return err
		}
	}
	return e.deleteRows(rows)
}

// recordEndedRange merges [first, last] with the ranges that it overlaps or adjoins.
// Only a live session separates two ranges, so live sessions bound their number.
func (e *sessionEnd) recordEndedRange(first, last uint64) error {
	err := e.scanEndedRanges(max(first, 1)-1, last+1, func(k key, otherFirst, otherLast uint64) error {
		first, last = min(first, otherFirst), max(last, otherLast)
		return e.batch.Delete(k, nil)
	})
	if err != nil {
		return err
	}
	return e.batch.Set(e.makeKey(tableEndedSessions).addNumber(last), binary.BigEndian.AppendUint64(nil, first), nil)
}

// deleteRows deletes a range of tableSession, and the holds and locks that it lists.
func (e *sessionEnd) deleteRows(rows keyRange) error {
	const rowOffset = tableKeyLength + numberLength
	return scanValues(e.batch, rows, func(row key, _ []byte) error {
		if e.keepsLocks && bytes.HasPrefix(row[rowOffset:], []byte{sessionRowOwned, byte(tableLock)}) {
			e.result.HasKeptLocks = true
			return errStopScan
		}
		if e.rowCount++; e.rowCount > maxEndedRows && e.isAtLeast(version.Format2) {
			e.result.ResumeKey = slices.Clone(row)
			return errStopScan
		}
		if err := e.batch.Delete(row, nil); err != nil || row[rowOffset] != sessionRowOwned {
			return err
		}
		owned := slices.Concat(e.prefix, row[rowOffset+1:])
		if table(row[rowOffset+1]) == tableHold {
			return e.deleteHold(owned)
		}
		return e.deleteLockRow(owned)
	})
}
