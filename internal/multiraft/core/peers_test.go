package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A stored record without covers_creation_ids may omit a creation id that came with the longer log.
func TestN6ProgressWithoutCreationIDsSparesNoReplica(t *testing.T) {
	for coversCreationIDs, expected := range map[bool][]uint64{false: {}, true: {7}} {
		peers := newPeerTable(map[uint64]*multiraftpb.PeerProgress{
			1: {BootId: 2, Sequence: 100, CoversCreationIds: coversCreationIDs},
		})
		envelope := &multiraftpb.Envelope{
			DiskId: 1, BootId: 3, StartId: 3, BootSequence: 50, Sequence: 51, CreationIds: []uint64{7},
		}
		require.Equal(t, expected, peers.recordEnvelope(envelope, 1).IntactCreationIds)
	}
}
