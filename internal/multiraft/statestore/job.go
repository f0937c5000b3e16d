package statestore

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// JobKind selects what a Job does.
type JobKind uint8

// The kinds of job.
const (
	// JobApply applies Commands and records State.
	JobApply JobKind = iota
	// JobLoad loads the state machine from the existing keys.
	JobLoad
	// JobDelete deletes the group's keys.
	JobDelete
	// JobInstall durably replaces the group's keys with Snapshot.
	JobInstall
)

// Command is a committed command and, after its job has run, its result.
type Command struct {
	Index  uint64
	Data   []byte
	Result any
}

// Job is one atomic change of a group's keys.
type Job struct {
	Kind     JobKind
	Group    ids.GroupID
	Commands []Command
	// State.Configuration is nil if the configuration does not change.
	State    AppliedState
	Snapshot *StagedSnapshot
}

// RunJob runs job on the group's state machine.
func (store *Store) RunJob(job *Job, machine StateMachine) error {
	var err error
	switch job.Kind {
	case JobApply:
		err = store.applyCommands(job, machine)
	case JobDelete:
		err = store.db.DeleteRange(makeKey(job.Group, appliedStateTag), makeKey(job.Group, endTag), pebble.NoSync)
	case JobInstall:
		err = store.db.Ingest(context.Background(), job.Snapshot.paths)
	}
	if err == nil && job.Kind != JobApply {
		err = machine.Load(store.db)
	}
	if err != nil {
		return fmt.Errorf("update the state of group %d: %w", job.Group, err)
	}
	return nil
}

func (store *Store) applyCommands(job *Job, machine StateMachine) (err error) {
	batch := store.db.NewIndexedBatch()
	defer batch.Close()
	for i := range job.Commands {
		command := &job.Commands[i]
		if command.Result, err = machine.Apply(batch, command.Index, command.Data); err != nil {
			return fmt.Errorf("apply entry %d: %w", command.Index, err)
		}
	}
	set := func(key, value []byte) error { return batch.Set(key, value, nil) }
	if err := writeAppliedState(set, job.Group, job.State); err != nil {
		return err
	}
	representation := batch.Repr() // The commit of a large batch empties it.
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	if observer, ok := machine.(WriteObserver); ok {
		observer.ObserveWrites(representation)
	}
	if observer, ok := machine.(CommitObserver); ok {
		observer.ObserveCommit()
	}
	return nil
}
