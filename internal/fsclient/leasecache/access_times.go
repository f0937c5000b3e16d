package leasecache

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// applyAccess advances the atime in the leased values of an inode. sequence is that of the notice among the recalls.
func (s *shardLeases) applyAccess(access *namespacepb.InodeAccess, sequence uint64) {
	inode := ids.Inode(access.GetInode())
	s.recalled.recordEvent(leasepb.MakeStateKey(inode), sequence) // An earlier grant may arrive later.
	leases := s.inodes[inode]
	if leases == nil {
		return
	}
	for _, leased := range [...]*leasedState{&leases.state, &leases.directory} {
		if access.Supersedes(leased.value.GetAttributes()) {
			leased.value = leased.value.CloneVT()
			leased.value.Attributes.AtimeNs = access.TimeNs
		}
	}
}
