package backup

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// slotKeyBytes is the length of the slot in the key of a series.
const slotKeyBytes = 2

func (s *Service) findHeldMarks(
	ctx context.Context, request *shardpb.FindHeldMarksRequest,
) (*shardpb.FindHeldMarksResponse, error) {
	m, term, err := s.confirmLeadership(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	isSelected := func(mark placement.Mark) bool {
		_, isFound := slices.BinarySearch(request.Marks, uint64(mark))
		return isFound
	}
	// findOwners returns the numbers at offset in the keys of the matching chunks.
	findOwners := func(tag byte, offset int) (owners []uint64, err error) {
		var marks []placement.Mark
		err = m.scanTable(term, tag, func(key, value []byte) (bool, error) {
			if marks = placement.DecodeMarks(marks[:0], value); slices.ContainsFunc(marks, isSelected) {
				owners = append(owners, binary.BigEndian.Uint64(key[len(m.makeKey(tag))+offset:]))
			}
			return true, ctx.Err()
		})
		return slices.Compact(owners), err
	}
	response := new(shardpb.FindHeldMarksResponse)
	if response.BackupIds, err = findOwners(marksTag, 0); err == nil {
		response.Series, err = findOwners(seriesMarksTag, slotKeyBytes)
	}
	return response, err
}
