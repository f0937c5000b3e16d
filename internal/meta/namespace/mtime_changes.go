package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// The decider of a staged mutation advances the mtimes of its directories before the participants have
// verified the prediction. The call may then fail, and must not make a directory look modified or
// replace an mtime that a program has set. So an abort restores the mtimes. From Format5 on,
// time_changes.go does that for all times, and this file only makes readers wait for the decision.

// addMtimeChange records the mtime of the directory that step is about to change, if intent needs it.
// It returns nil otherwise.
func (e *execution) addMtimeChange(intent *shardpb.IntentRecord, step *shardpb.Step) (*shardpb.MtimeChange, error) {
	replace := step.GetReplaceEntry()
	if replace == nil || !intent.Staging.GetRestoresMtimes() {
		return nil, nil
	}
	if change := findMtimeChange(intent, replace.Directory); change != nil {
		return change, nil
	}
	directory, err := e.getInode(step.GetInode())
	if err != nil {
		return nil, err
	}
	if e.isAtLeast(version.Format5) {
		directory.MtimeIntents = append(directory.MtimeIntents, intent.Transaction)
		return nil, nil
	}
	change := &shardpb.MtimeChange{Directory: replace.Directory, OldMtimeNs: directory.Attributes.MtimeNs}
	intent.MtimeChanges = append(intent.MtimeChanges, change)
	if e.isAtLeast(version.Format4) {
		directory.MtimeIntents = append(directory.MtimeIntents, intent.Transaction)
	}
	return change, nil
}

func findMtimeChange(intent *shardpb.IntentRecord, directory uint64) *shardpb.MtimeChange {
	for _, change := range intent.MtimeChanges {
		if change.Directory == directory {
			return change
		}
	}
	return nil
}

// restoreMtimes undoes those changes of an aborted intent that no later change has replaced.
func (e *execution) restoreMtimes(aborted *shardpb.IntentRecord) error {
	for _, change := range aborted.MtimeChanges {
		directory, err := e.getInode(ids.Inode(change.Directory))
		if err != nil {
			return err
		}
		for _, prepared := range aborted.Steps {
			if prepared.Step.GetReplaceEntry().GetDirectory() == change.Directory {
				e.countEntryChanges(directory.Attributes, -1) // The resolution of the step stores the record.
			}
		}
		if directory.Attributes.MtimeNs == change.NewMtimeNs {
			directory.Attributes.MtimeNs = change.OldMtimeNs
			e.advanceChangeTime(directory)
		} else if err := e.rebaseNextMtimeChange(change); err != nil {
			return err
		}
	}
	return nil
}

// rebaseNextMtimeChange gives the old mtime of aborted to the undecided change that replaced it, if any.
func (e *execution) rebaseNextMtimeChange(aborted *shardpb.MtimeChange) error {
	for _, intents := range e.machine.mu.intents {
		next := findMtimeChange(intents[0], aborted.Directory)
		if next != nil && next.OldMtimeNs == aborted.NewMtimeNs {
			next.OldMtimeNs = aborted.OldMtimeNs
			if err := writeRecord(e.batch, e.makeIntentKey(intents[0]), intents[0]); err != nil {
				return err
			}
		}
	}
	return nil
}
