package backup

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// SteppedSeries gives the simulator the series of one shard, without a log or a service.
type SteppedSeries struct{ Shard ids.GroupID }

// ApplyUpdate returns the error of a refusal, or nil, as its result.
func (s SteppedSeries) ApplyUpdate(batch *pebble.Batch, update *snapshotpb.Update) (any, error) {
	record, err := namespace.ReadShardRecord(batch, s.Shard)
	if refusal := checkOwnership(record, ids.Inode(update.Directory)); refusal != nil || err != nil {
		return refusal, err
	}
	return (&machine{id: s.Shard}).applySeriesUpdate(batch, update)
}

// ScanMarks visits the marks of all series in reader.
func (s SteppedSeries) ScanMarks(reader pebble.Reader, visit func(placement.Mark) error) error {
	m := &machine{id: s.Shard}
	return scanRange(reader, m.makeKey(seriesMarksTag), m.makeKey(seriesMarksTag+1), newChunkVisitor(visit))
}
