package control

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
)

// maxLostStampDistance bounds how far stamps, which clients choose, raise the epoch above that of the last
// restore or recovery. Each lost restore or recovery has added one adoptionMargin.
const maxLostStampDistance = 256 * adoptionMargin

// raiseEpochToLostStamps lets GC delete the blocks of a lost cluster whose epoch was above the adoption floor.
// That floor cannot allow for the restores and recoveries that followed the backup.
func (l *leader) raiseEpochToLostStamps() error {
	adoptionEpoch := l.state.getAdoptionEpoch()
	var highestStamp uint64
	for _, storage := range l.getHealth().Storage {
		highestStamp = max(highestStamp, storage.Report.GetHighestStamp())
	}
	epoch := ids.Epoch(min(highestStamp, adoptionEpoch+maxLostStampDistance))
	if adoptionEpoch == 0 || epoch <= l.GetEpoch() {
		return nil
	}
	return gc.AdvanceEpoch(l.ctx, l, l.shards.listCurrent(), epoch)
}
