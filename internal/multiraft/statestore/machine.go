package statestore

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// StateMachine is the replicated state of one group. It keeps all durable state
// under GetKeyPrefix(group), and is a deterministic function of that state and
// the commands. Its methods are never called concurrently with each other.
//
// An error from either method means that the local database failed, and stops
// the node. A command that is refused reports that in its result.
type StateMachine interface {
	// Load discards all in-memory state and rebuilds it from reader. It is
	// called before the first Apply, and again whenever a snapshot replaces the
	// group's keys or the replica is deleted. A new group has no keys.
	Load(reader pebble.Reader) error

	// Apply executes the committed command at the given log index. batch is an
	// indexed batch that several consecutive commands share: it reads their
	// writes and the database, and is committed atomically before any of their
	// results is delivered. command is immutable and may be retained. After a
	// crash, the commands since the last flush are applied again, to the state
	// as of that flush.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result any, err error)
}

// CommitObserver is an optional interface of a StateMachine.
type CommitObserver interface {
	// ObserveCommit is called when the writes of all preceding Apply calls are
	// visible in the database, and before their results are delivered.
	ObserveCommit()
}

// WriteObserver is an optional interface of a StateMachine.
type WriteObserver interface {
	// ObserveWrites is like ObserveCommit. It gets the result of the batch's Repr, which it must not retain.
	ObserveWrites(batchRepresentation []byte)
}

// The byte that follows the group id in a key.
const (
	appliedStateTag = 0
	machineTag      = 1
	endTag          = 2
)

// KeyPrefixLength is the length of the result of GetKeyPrefix.
const KeyPrefixLength = 5

// GetKeyPrefix returns the prefix of every key of the group's state machine.
// The result has no spare capacity, so append copies it.
func GetKeyPrefix(group ids.GroupID) []byte {
	return makeKey(group, machineTag)
}

// IsMachineKey reports whether key has a result of GetKeyPrefix and a further byte.
func IsMachineKey(key []byte) bool {
	return len(key) > KeyPrefixLength && key[KeyPrefixLength-1] == machineTag
}

func makeKey(group ids.GroupID, tag byte) []byte {
	key := make([]byte, KeyPrefixLength)
	binary.BigEndian.PutUint32(key, uint32(group))
	key[KeyPrefixLength-1] = tag
	return key
}
