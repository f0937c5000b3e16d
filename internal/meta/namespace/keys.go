package namespace

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// table is the byte that follows the group's prefix in a key. The values are
// part of the on-disk format.
type table byte

const (
	tablePastAttributes  table = 'A' // inode, end time, log index
	tableHistoryBatch    table = 'B' // project, log index
	tableTemporaryName   table = 'C' // directory, name
	tableProjectHistory  table = 'H' // project
	tableImport          table = 'I'
	tablePartitionLayout table = 'P' // directory
	tableHistoryClock    table = 'T'
	tableImportedUsage   table = 'U' // project
	tableHeldBlock       table = 'b' // inode, session, hold id, hash
	tableSlot            table = 'c' // slot
	tableDeletedEntry    table = 'd' // directory, name, 0, log index
	tableEntry           table = 'e' // directory, name
	tableHold            table = 'h' // inode, session, hold id
	tableInode           table = 'i' // inode
	tableDecision        table = 'k' // decider, nonce
	tableLock            table = 'l' // inode, class, type, session, owner
	tableMove            table = 'm' // root of a project change, inode, inverted log index
	tableIntent          table = 'n' // decider, nonce, round
	tablePageReferences  table = 'o' // inode, page
	tablePage            table = 'p' // inode, page
	tableQuota           table = 'q' // project
	tableRetirement      table = 'r' // queue, log index
	tableSession         table = 's' // session, sessionRow, ...
	tableEndedSessions   table = 'u' // last session of a range
	tableVersion         table = 'v' // inode, version
	tableXattr           table = 'x' // inode, name
	// tableShard sorts last, so a copy in key order that has it is complete.
	tableShard table = 'z'
)

// The rows of a session in tableSession.
const (
	sessionRowChannel = 'c' // channel
	sessionRowEnded   = 'e'
	sessionRowOwned   = 'o' // the key of a hold or lock, from its table on
)

const (
	numberLength = 8
	// tableKeyLength and inodeKeyLength are the lengths of a key up to and
	// including its table, and its first inode.
	tableKeyLength = statestore.KeyPrefixLength + 1
	inodeKeyLength = tableKeyLength + numberLength
	// typicalKeyLength is the capacity of a new key.
	typicalKeyLength = 48
	// slotShift moves an inode's slot between its lowest and highest bits.
	slotShift = 52
)

// key is a database key. Like append, its methods may reuse the receiver's memory.
type key []byte

// keyspace makes the keys of one shard.
type keyspace struct {
	prefix []byte
}

func (space keyspace) makeKey(t table) key {
	return append(append(make(key, 0, typicalKeyLength), space.prefix...), byte(t))
}

// makeInodeKey puts the slot first, so that a slot is one range of each table.
func (space keyspace) makeInodeKey(t table, inode ids.Inode) key {
	return space.makeKey(t).addNumber(bits.RotateLeft64(uint64(inode), slotShift))
}

func (space keyspace) makeEntryKey(directory ids.Inode, name []byte) key {
	return space.makeInodeKey(tableEntry, directory).addBytes(name...)
}

func (space keyspace) makeDeletedEntryKey(directory ids.Inode, name []byte, index uint64) key {
	return space.makeInodeKey(tableDeletedEntry, directory).addBytes(name...).addBytes(0).addNumber(index)
}

func (space keyspace) makeVersionKey(inode ids.Inode, version uint64) key {
	return space.makeInodeKey(tableVersion, inode).addNumber(version)
}

func (space keyspace) makeSessionKey(session ids.SessionID) key {
	return space.makeKey(tableSession).addNumber(uint64(session))
}

// makeOwnedKey returns the key that lists owned among the session's holds and locks.
func (space keyspace) makeOwnedKey(session ids.SessionID, owned key) key {
	return space.makeSessionKey(session).addBytes(sessionRowOwned).addBytes(owned[len(space.prefix):]...)
}

func (space keyspace) makeTransactionKey(t table, transaction *shardpb.Transaction) key {
	return space.makeKey(t).addNumber(uint64(transaction.GetDecider())).addNumber(transaction.GetNonce())
}

func (k key) addNumber(number uint64) key {
	return binary.BigEndian.AppendUint64(k, number)
}

func (k key) addBytes(suffix ...byte) key {
	return append(k, suffix...)
}

// withTable returns a copy of k in another table.
func (k key) withTable(t table) key {
	other := slices.Clone(k)
	other[tableKeyLength-1] = byte(t)
	return other
}

func (k key) getNumber(offset int) uint64 {
	return binary.BigEndian.Uint64(k[offset:])
}

// getInode is the inverse of makeInodeKey.
func (k key) getInode() ids.Inode {
	return ids.Inode(bits.RotateLeft64(k.getNumber(tableKeyLength), -slotShift))
}

// keyRange is the keys in [start, end).
type keyRange struct {
	start, end key
}

// getPrefixRange returns the range of the keys that begin with k.
func (k key) getPrefixRange() keyRange {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return keyRange{start: k, end: end}
}

// getRangeAfter returns the range of the keys that consist of k and a suffix
// above cursor.
func (k key) getRangeAfter(cursor []byte) keyRange {
	return keyRange{start: slices.Concat(k, cursor, []byte{0}), end: k.getPrefixRange().end}
}
