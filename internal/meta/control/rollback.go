package control

import (
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
)

// A metadata machine that returns from an image can form a majority with a lagging node, and neither can tell that from
// a restart. The storage nodes can, if they have recorded a later epoch. The epoch does not rise while GC waits for
// witnesses, so that evidence lasts until the absent nodes return or are removed.

const rollbackAction = "start the absent metadata nodes; to continue without their commits, remove them with " +
	"'vulcan node remove --force'"

func (l *leader) observeRecordedEpoch(epoch uint64) {
	for known := l.recordedEpoch.Load(); epoch > known && !l.recordedEpoch.CompareAndSwap(known, epoch); {
		known = l.recordedEpoch.Load()
	}
}

// checkNotRolledBack fails while commits are known to be missing, and another node may have them.
func (l *leader) checkNotRolledBack() error {
	recorded := l.recordedEpoch.Load()
	if epoch := uint64(l.GetEpoch()); recorded > epoch {
		if reason, _ := l.findMissingWitnesses(l.getMap()); reason != "" {
			// As in checkNotReplaced, the kind makes the caller's timeout name this cause.
			return fserr.New(fserr.Overloaded, "the metadata was rolled back from epoch %d to %d, so it lacks "+
				"confirmed saves; new clients wait for %s", recorded, epoch, reason)
		}
	}
	return nil
}

// raiseEpochToRecords ends the evidence of a rollback whose missing commits were given up.
func (l *leader) raiseEpochToRecords() error {
	epoch := min(ids.Epoch(l.recordedEpoch.Load()), l.GetEpoch()+adoptionMargin)
	if epoch <= l.GetEpoch() {
		return nil
	}
	return gc.AdvanceEpoch(l.ctx, l, l.shards.listCurrent(), epoch)
}
