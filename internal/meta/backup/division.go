package backup

import (
	"encoding/binary"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
)

// NewDivider returns namespace.Divider.DivideRecord for a shard that also has this package's records.
func NewDivider(division namespace.Division) (divideRecord func(key, value []byte) error) {
	inner := namespace.NewDivider(division)
	return func(key, value []byte) error {
		switch key[0] {
		case backupTag: // A backup that a shard lacks counts as partial.
			division.EmitToAll(key, value)
		case marksTag: // Any shard's marks protect a block.
			division.Emit(division.Source, key, value)
		case seriesTag, seriesMarksTag:
			division.Emit(division.GetTarget(ids.Slot(binary.BigEndian.Uint16(key[1:]))), key, value)
		default:
			return inner.DivideRecord(key, value)
		}
		return nil
	}
}
