package storage

import (
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// addFragmentMasks describes the node's fragments of hash in replica.
func (node *Node) addFragmentMasks(hash block.Hash, verify bool, replica *storagepb.Replica) error {
	if clusterMap := node.control.GetMap(); clusterMap != nil && clusterMap.Record().Coding == nil {
		return nil
	}
	fragments, err := node.store.ListFragments(hash)
	for _, info := range fragments {
		bit, verifyErr := uint32(1)<<info.GetFragmentIndex(), error(nil)
		if verify || info.IsUnverified {
			info, verifyErr = node.store.Verify(info.Hash)
		}
		switch {
		case info.Corrupt:
			replica.CorruptFragmentMask |= bit
		case verifyErr == nil:
			replica.FragmentMask |= bit
		case !fserr.Is(verifyErr, fserr.NotFound):
			return verifyErr
		}
	}
	return err
}
