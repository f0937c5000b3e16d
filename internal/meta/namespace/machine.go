// Package namespace is the state machine of one namespace shard: directories,
// inodes, file versions, locks, holds and the shard's part in transactions. It
// is a deterministic function of the stored state and the log, and does no I/O
// other than through the batch or reader that it is given.
//
// The invariants:
//
//   - A command makes all its checks before its first change, so a refused
//     command changes nothing but its stored result.
//   - A mutation takes effect once per (session, channel, sequence) (N1).
//   - An entry or parent pointer with an intent is neither read nor changed
//     until its transaction is resolved (N3).
//   - A link count is raised when its transaction prepares and lowered when it
//     commits, so it is never too low (N3).
//   - A hash enters a version or hold only if it is stamped at or above the
//     fence, or the shard has it already (G1).
//   - Versions and inodes are deleted only by a Reclaim command (G3).
package namespace

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	cachedInodeCount   = 2048
	cachedChannelCount = 4096
)

// Machine is one replica of a shard. Load, Apply and ObserveCommit are called
// one at a time; the other methods are safe for concurrent use.
type Machine struct {
	keyspace
	group ids.GroupID

	// shard is replaced, never modified. It is nil until the shard is initialized.
	shard atomic.Pointer[shardpb.ShardRecord]

	// records is nil from Load, whose reader may be an uncommitted batch, until ObserveCommit.
	records atomic.Pointer[recordCache]

	// These write-through caches belong to Load and Apply.
	inodes    cache[ids.Inode, *shardpb.InodeRecord]
	sequences cache[channelID, uint64]
	names     nameFilter
	slots     map[ids.Slot]*shardpb.SlotRecord

	// historyClock belongs to Load and Apply, which copy its LatestNs to latestHistoryNs.
	historyClock    *shardpb.HistoryClock
	latestHistoryNs atomic.Int64

	entryChanges entryChanges
	changeLogs   changeLogs
	locks        lockIndex

	// mu guards copies of tableIntent and tableDecision, whose rows live for
	// milliseconds: scanning the tables would mostly skip tombstones. Apply is
	// their only writer, so it reads them without the lock.
	mu struct {
		sync.Mutex
		intents   map[shardpb.TransactionID][]*shardpb.IntentRecord
		decisions map[shardpb.TransactionID]*shardpb.Decision
	}
}

// NewMachine returns the state machine of a group. Call Load before Apply.
func NewMachine(group ids.GroupID) *Machine {
	return &Machine{
		keyspace:  keyspace{prefix: statestore.GetKeyPrefix(group)},
		group:     group,
		inodes:    cache[ids.Inode, *shardpb.InodeRecord]{capacity: cachedInodeCount},
		sequences: cache[channelID, uint64]{capacity: cachedChannelCount},
	}
}

// Result is the outcome of a command. Err, Blocker, MissingSteps, MustRestart
// and AffectsDirectory exclude each other.
type Result struct {
	// Err is the definite refusal of the command.
	Err error
	// Blocker has an intent in the command's way. The command changed nothing.
	Blocker *shardpb.Transaction
	// MissingSteps must be prepared before the mutation is proposed again.
	MissingSteps []*shardpb.Step
	// ExpectsRefusal means that the mutation fails if MissingSteps succeed.
	ExpectsRefusal bool
	// MustRestart means that the mutation's transaction can never commit.
	MustRestart bool
	// AffectsDirectory means that the mutation excludes directories and met one.
	AffectsDirectory bool

	// Staging is set if a mutation was staged, or an abort met one that is.
	Staging *shardpb.Staging
	// Decision is set if a mutation committed its transaction, and by an abort or a Decide.
	Decision *shardpb.Decision
	Mutate   *namespacepb.MutateResponse
	Prepare  *shardpb.PrepareResponse
	Reclaim  *namespacepb.ReclaimResponse
	// ResumeKey is set if an EndSessions or EraseHistory command must be repeated with this key.
	ResumeKey []byte
	// HasKeptLocks means that an EndSessions command with KeepsLocks met a lock.
	HasKeptLocks bool
	// HasSetLongLeases means that the command replaced ShardRecord.LongLeases.
	HasSetLongLeases bool
	// Placements has the steps that gave a name a new target, or placed the intent to.
	Placements []*shardpb.ReplaceEntry
	// Accesses has the reads that advanced an atime.
	Accesses []*namespacepb.InodeAccess
	// SplitAttempt is set by the entry that begins a split, and MovedUsage by an import.
	SplitAttempt uint64
	MovedUsage   *shardpb.MovedUsage
}

// Load implements statestore.StateMachine.
func (m *Machine) Load(reader pebble.Reader) error {
	shard, err := readRecord[shardpb.ShardRecord](reader, m.makeKey(tableShard))
	if err != nil {
		return err
	}
	if shard != nil && !version.Format(shard.FormatVersion).IsSupported() {
		return fmt.Errorf("shard %d has namespace format version %d, and this program supports versions 1 to %d",
			m.group, shard.FormatVersion, version.NewestFormat)
	}
	m.shard.Store(shard)
	m.records.Store(nil)
	m.names = newNameFilter()
	m.inodes.removeAll()
	m.sequences.removeAll()
	m.changeLogs.removeAll()
	m.slots = make(map[ids.Slot]*shardpb.SlotRecord)
	if m.historyClock, err = m.NewReader(reader).ReadHistoryClock(); err != nil {
		return err
	}
	m.latestHistoryNs.Store(m.historyClock.LatestNs)

	m.mu.Lock()
	defer m.mu.Unlock()
	m.mu.intents = make(map[shardpb.TransactionID][]*shardpb.IntentRecord)
	m.mu.decisions = make(map[shardpb.TransactionID]*shardpb.Decision)
	return errors.Join(
		m.loadLocks(reader),
		scanRecords(reader, m.makeKey(tableIntent).getPrefixRange(), func(_ key, intent *shardpb.IntentRecord) error {
			id := intent.Transaction.GetID()
			m.mu.intents[id] = append(m.mu.intents[id], intent)
			return nil
		}),
		scanRecords(reader, m.makeKey(tableDecision).getPrefixRange(), func(_ key, decision *shardpb.Decision) error {
			m.mu.decisions[decision.Transaction.GetID()] = decision
			return nil
		}),
	)
}

// Apply implements statestore.StateMachine. The result is a *Result.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, encoded []byte) (any, error) {
	command := new(shardpb.Command)
	if err := command.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode command %d of shard %d: %w", index, m.group, err)
	}
	if !version.Format(command.FormatVersion).IsSupported() {
		return nil,
			fmt.Errorf("command %d of shard %d has format version %d, and this program supports versions 1 to %d",
				index, m.group, command.FormatVersion, version.NewestFormat)
	}
	e := &execution{Reader: m.NewReader(batch), machine: m, batch: batch, index: index, now: command.TimeNs}
	e.index += e.shard.GetIndexOffset()
	err := e.recordOutcome(e.execute(command))
	if err == nil {
		err = e.flush()
	}
	if err != nil {
		return nil, fmt.Errorf("apply command %d of shard %d: %w", index, m.group, err)
	}
	return &e.result, nil
}

// ObserveCommit implements statestore.CommitObserver.
func (m *Machine) ObserveCommit() {
	m.entryChanges.publishChanges()
	if records := m.records.Load(); records != nil {
		records.publishWrites()
	} else {
		m.records.Store(newRecordCache())
	}
}

// DryRun predicts, without changing anything, whether a Mutation or Prepare
// command would be incomplete or blocked. reader is the live database,
// which may be stale, so the result is a hint: only Apply decides.
func (m *Machine) DryRun(reader pebble.Reader, command *shardpb.Command) *Result {
	return m.DryRunAfter(reader, command, nil)
}

// DryRunAfter is DryRun with the entries that the given staged mutations will leave when they are decided.
func (m *Machine) DryRunAfter(
	reader pebble.Reader, command *shardpb.Command, changes map[shardpb.TransactionID]StagedChange,
) *Result {
	e := &execution{Reader: m.NewReader(reader).WithStagedView(StagedView{Changes: changes}), machine: m}
	if err := e.recordOutcome(e.execute(command)); err != nil {
		return &Result{}
	}
	return &e.result
}

// GetGroup returns the id of the shard.
func (m *Machine) GetGroup() ids.GroupID { return m.group }

// GetShardRecord returns the shard's scalars, or nil if it is not initialized.
// The caller must not modify them.
func (m *Machine) GetShardRecord() *shardpb.ShardRecord {
	return m.shard.Load()
}

// HasIntent reports whether the transaction has an unresolved intent on this shard.
func (m *Machine) HasIntent(transaction *shardpb.Transaction) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.mu.intents[transaction.GetID()]) > 0
}

// ListIntents returns the transactions with an intent on this shard, in order of priority.
func (m *Machine) ListIntents() []*shardpb.Transaction {
	m.mu.Lock()
	transactions := make([]*shardpb.Transaction, 0, len(m.mu.intents))
	for _, intents := range m.mu.intents {
		transactions = append(transactions, intents[0].Transaction)
	}
	m.mu.Unlock()
	slices.SortFunc(transactions, shardpb.ComparePriority)
	return transactions
}

// GetDecision returns the stored commit of a transaction, or nil.
func (m *Machine) GetDecision(transaction *shardpb.Transaction) *shardpb.Decision {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.mu.decisions[transaction.GetID()]
}

// ListDecisions returns the stored commits, in order of priority.
func (m *Machine) ListDecisions() []*shardpb.Decision {
	m.mu.Lock()
	decisions := slices.Collect(maps.Values(m.mu.decisions))
	m.mu.Unlock()
	slices.SortFunc(decisions, func(a, b *shardpb.Decision) int {
		return shardpb.ComparePriority(a.Transaction, b.Transaction)
	})
	return decisions
}

// BlockedError reports that a read or a command met an intent.
type BlockedError struct {
	Blocker *shardpb.Transaction
	// ListedDirectory is 0 unless the intent is on an entry of a listing.
	ListedDirectory ids.Inode
}

func (e *BlockedError) Error() string {
	return fmt.Sprintf("blocked by transaction %x of shard %d", e.Blocker.GetNonce(), e.Blocker.GetDecider())
}

// IsIntentError reports whether a read must be repeated after a transaction is resolved.
func IsIntentError(err error) bool {
	return errors.As(err, new(*BlockedError)) || errors.As(err, new(*PendingInodeError))
}

// checkIntent returns a BlockedError unless intent is nil.
func checkIntent(intent *shardpb.Transaction) error {
	if intent != nil {
		return &BlockedError{Blocker: intent}
	}
	return nil
}

// asRefusal returns err if it is the definite result of a command, and nil if
// it is anything else, such as a failure of the database.
func asRefusal(err error) *fserr.Error {
	refusal, _ := errors.AsType[*fserr.Error](err)
	return refusal
}
