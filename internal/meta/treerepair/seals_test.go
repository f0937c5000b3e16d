package treerepair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// sealScenario has a tree whose root is on Shards[1], and whose other inodes are on Shards[1] to Shards[3].
type sealScenario struct {
	*scenario
	// inodes has each directory before its children.
	inodes []uint64
}

func newSealScenario(t *testing.T) *sealScenario {
	s := newScenario(t)
	root := s.client.MakeDirectory(s.a, "tree", 1)
	first, second := s.client.MakeDirectory(root, "first", 2), s.client.MakeDirectory(root, "second", 3)
	inodes := []uint64{root, first, second, s.client.CreateFile(first, "file"), s.client.CreateFile(second, "file")}
	s.linkFile(first, "file", second, "link")
	s.Recover()
	return &sealScenario{s, inodes}
}

func (s *sealScenario) changeSeal(id uint64, action namespacepb.ChangeSeal_Action, inodes ...uint64) {
	for _, inode := range inodes {
		mark := &namespacepb.SealMark{Root: s.inodes[0], Id: id}
		s.client.Mutate(&namespacepb.ChangeSeal{Inode: inode, Action: action, Mark: mark})
	}
}

func (s *sealScenario) sealTree(id uint64) {
	s.changeSeal(id, namespacepb.ChangeSeal_ACTION_FREEZE, s.inodes...)
	s.changeSeal(id, namespacepb.ChangeSeal_ACTION_PUBLISH, s.inodes[0])
}

func (s *sealScenario) unsealTree(id uint64) {
	s.changeSeal(id, namespacepb.ChangeSeal_ACTION_REVOKE, s.inodes[0])
	s.changeSeal(id, namespacepb.ChangeSeal_ACTION_THAW, s.inodes...)
}

func (s *sealScenario) requireSeal(expectedID uint64) {
	require.Equal(s.T, expectedID, s.GetAttributes(s.inodes[0]).GetPublishedSeal())
	for _, inode := range s.inodes {
		require.Equal(s.T, expectedID, s.GetAttributes(inode).Seal.GetId(), "inode %d", inode)
	}
}

func TestPartlyLostSealChangeLeavesTheTreeMutable(t *testing.T) {
	const allTreeShards = 0b1110
	for _, change := range []struct{ oldID, newID uint64 }{{0, 1}, {1, 0}, {1, 2}} {
		for shardMask := 0; shardMask <= allTreeShards; shardMask += 2 {
			t.Run(fmt.Sprintf("%+v/%04b", change, shardMask), func(t *testing.T) {
				s := newSealScenario(t)
				if change.oldID != 0 {
					s.sealTree(change.oldID)
				}
				s.loseChange(shardMask, func(*scenario) {
					if change.oldID != 0 {
						s.unsealTree(change.oldID)
					}
					if change.newID != 0 {
						s.sealTree(change.newID)
					}
				})
				s.requireSeal(map[int]uint64{0: change.newID, allTreeShards: change.oldID}[shardMask])
			})
		}
	}
}

func TestSealSurvivesTheRepairOfItsRootsName(t *testing.T) {
	s := newSealScenario(t)
	s.sealTree(1)
	s.loseChange(0b0100, func(*scenario) { s.renameEntry(s.a, "tree", s.b, "tree") })
	require.Positive(t, s.editCount)
	s.requireSeal(1)
}

func TestRepairOfANameInASealedTreeRemovesTheSeal(t *testing.T) {
	s := newSealScenario(t)
	outside := s.client.MakeDirectory(namespacetest.Root, "outside", 0)
	s.inodes = append(s.inodes, s.client.CreateFile(s.a, "moved"))
	s.renameEntry(s.a, "moved", outside, "moved")
	s.Recover()
	s.loseChange(0b0001, func(*scenario) {
		s.renameEntry(outside, "moved", s.inodes[1], "moved")
		s.Recover()
		s.sealTree(1)
	})
	s.requireSeal(0)
}

func TestLostHalfOfAPublicationLeavesNoTemporaryName(t *testing.T) {
	s, name := newScenario(t), namespacepb.NewTemporaryName()
	file := s.client.CreateFile(s.a, name)
	s.loseChange(0b0100, func(*scenario) { s.renameEntry(s.a, name, s.b, "published") })
	require.Equal(t, file, s.listPaths()["/a/"+name+".kept"])
}
