package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestB5PutBetweenConfirmationAndDropKeepsTheCopy(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		owner := cluster.getCopyOwners()[0]
		owner.onDelete.Store(new(func() { cluster.putCopies(youngStamp) }))
		require.False(t, owner.convertStore())
		cluster.sweepWithoutMarks()
		cluster.requireRecords(3, 0)
	})
}

func TestB5StampOfCodedBlockSurvivesOlderSweep(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.setUsedPercent(10)
		require.True(t, cluster.stampBlock(youngStamp))
		cluster.sweepWithoutMarks()
		cluster.requireRecords(0, 11)

		// Neither an unreachable nor a corrupt fragment counts among the ten.
		killed, corrupt := cluster.getCandidates()[5], cluster.getCandidates()[6]
		killed.isKilled.Store(true)
		corrupt.isKilled.Store(true)
		require.False(t, cluster.stampBlock(youngStamp+1))
		corrupt.isKilled.Store(false)
		key := fragment.MakeKey(coldBlock.Hash, slices.Index(cluster.getStripe(), corrupt))
		storagetest.FlipBit(t, corrupt.disk, dataDirectory, key[:], 2*fragment.PrefixSize)
		corrupt.usedPercent.Store(100)
		require.False(t, cluster.stampBlock(youngStamp+1))
	})
}

func TestB5ReconversionRaisesTheStampsOfFragments(t *testing.T) {
	runCodingCluster(t, 12, func(_ *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.putCopies(coldStamp + 1)
		cluster.convertAll()
		cluster.sweepWithoutMarks()
		cluster.requireRecords(0, 11)
	})
}

func TestB5ReassignedIndexesSurviveAnyTwoKillsAtEachStep(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		// The drained node is one whose departure gives an index to a node that holds another.
		before, original := cluster.getStripe(), cluster.record
		drainedIndex := slices.IndexFunc(before, func(drained *codingNode) bool {
			cluster.record = original
			cluster.setWeight(drained, 0)
			return slices.Contains(before, cluster.getStripe()[slices.Index(before, drained)])
		})
		require.GreaterOrEqual(t, drainedIndex, 0)
		cluster.setMap(cluster.record, cluster.nodes...)
		newcomer := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *codingNode) bool {
			return !slices.Contains(before, node)
		})]
		newcomer.isKilled.Store(true)
		for _, node := range before {
			require.False(t, node.runOnePass())
			require.Zero(t, node.GetStatus().CleanVersion)
		}
		for index, node := range before {
			require.NotZero(t, node.getFragmentMask(coldBlock.Hash)&(1<<index))
		}
		cluster.requireTolerance(2, cluster.nodes)
		newcomer.isKilled.Store(false)
		for _, node := range before {
			mask := node.getFragmentMask(coldBlock.Hash)
			if require.True(t, node.runOnePass()); node.getFragmentMask(coldBlock.Hash) != mask {
				cluster.requireTolerance(2, cluster.nodes)
			}
		}
		cluster.requireRecords(0, 11)
		require.Zero(t, before[drainedIndex].getFragmentMask(coldBlock.Hash))
	})
}

func TestB5ChangeAndReversalOfMapDuringOfferDropsNothing(t *testing.T) {
	changes := map[string]func(cluster *codingCluster, informed ...*codingNode){
		"weight": func(cluster *codingCluster, informed ...*codingNode) {
			// Only the stripe's list has the eleventh candidate.
			eleventh := slices.DeleteFunc(cluster.getStripe(), func(node *codingNode) bool {
				return slices.Contains(cluster.getCandidates(), node)
			})[0]
			cluster.setWeight(eleventh, 0)
			cluster.setWeight(eleventh, 1, informed...)
		},
		"setting": func(cluster *codingCluster, informed ...*codingNode) {
			cluster.setCoding(false)
			cluster.setCoding(true, informed...)
		},
	}
	for name, change := range changes {
		t.Run(name+" at the holder", func(t *testing.T) {
			runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
				holder := cluster.getCopyOwners()[0]
				cluster.getStripe()[0].onConfirm.Store(new(sync.OnceFunc(func() { change(cluster, holder) })))
				require.False(t, holder.convertStore())
				require.True(t, holder.hasCopy())
			})
		})
		t.Run(name+" before the deletion", func(t *testing.T) {
			runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
				holder := cluster.getCopyOwners()[0]
				holder.onDelete.Store(new(func() { change(cluster, holder) }))
				require.False(t, holder.convertStore())
				cluster.requireRecords(3, 11)
			})
		})
		t.Run(name+" at a recipient", func(t *testing.T) {
			runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
				holder, recipient := cluster.getCopyOwners()[0], cluster.getCandidates()[5]
				change(cluster, recipient)
				require.False(t, holder.convertStore())
				require.True(t, holder.hasCopy())
			})
		})
	}
}

func TestB5RestartOfOwnerVoidsItsConfirmation(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		holder, restarted := cluster.getCopyOwners()[0], cluster.getCandidates()[5]
		restarted.onConfirm.Store(new(sync.OnceFunc(func() {
			restarted.deleteAll()
			cluster.restartNode(restarted, holder)
		})))
		require.False(t, holder.convertStore())
		cluster.requireRecords(3, 10)
	})
}

func (cluster *codingCluster) restartNode(restarted *codingNode, informed ...*codingNode) {
	cluster.editMap(func(record *controlpb.ClusterMap) {
		record.StorageNodes[restarted.options.NodeID-1].RegisteredVersion = record.Version
	}, informed...)
}

func TestB5ConversionDuringCopyRepairLeavesOneCompleteForm(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		owners := cluster.getCopyOwners()
		owners[2].deleteAll()
		// The repair has found no stripe, and its sources vanish before the recipient fetches.
		callCount := 0
		owners[2].onCall.Store(new(func(context.Context) {
			if callCount++; callCount == 3 {
				owners[2].onCall.Store(nil)
				owners[0].convertStore()
				owners[1].convertStore()
			}
		}))
		owners[0].runOnePass()
		require.False(t, owners[0].hasCopy() || owners[1].hasCopy())
		cluster.requireTolerance(2, cluster.nodes)
		cluster.repairAll()
		cluster.convertAll()
		cluster.requireRecords(0, 11)
	})
}

func TestCopyRepairDoesNotRestoreConvertedCopies(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		require.True(t, cluster.getCopyOwners()[0].convertStore())
		cluster.repairAll()
		cluster.requireRecords(0, 11)
	})
}

// Under different settings, each form would otherwise justify dropping the other.
func TestB5EnabledAndDisabledNodesDoNotBothDrop(t *testing.T) {
	runCodingCluster(t, 12, func(_ *testing.T, cluster *codingCluster) {
		owners := cluster.getCopyOwners()
		cluster.getStripe()[0].onConfirm.Store(new(sync.OnceFunc(func() {
			others := slices.DeleteFunc(slices.Clone(cluster.nodes),
				func(node *codingNode) bool { return node == owners[0] })
			cluster.setCoding(false, others...)
			for _, node := range others {
				node.convertStore()
			}
		})))
		owners[0].convertStore()
		cluster.requireTolerance(2, cluster.nodes)
		cluster.setMap(cluster.record, cluster.nodes...)
		cluster.convertAll()
		cluster.repairAll()
		cluster.requireRecords(3, 0)
	})
}

func TestB5CorruptFragmentIsRereadBeforeTheCopyIsDropped(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		require.True(t, cluster.getCopyOwners()[0].convertStore())
		for index, node := range cluster.getStripe() {
			key := fragment.MakeKey(coldBlock.Hash, index)
			storagetest.FlipBit(t, node.disk, dataDirectory, key[:], 2000)
		}
		cluster.requireRecords(2, 0)
		cluster.convertAll()
		cluster.requireRecords(0, 11)
	})
}

func TestReplacedDiskOfNinthCandidateIsRebuiltBeforeAnyHolderIsClean(t *testing.T) {
	for _, rank := range []int{8, 10} {
		t.Run(fmt.Sprint("rank ", rank), func(t *testing.T) {
			runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
				cluster.convertAll()
				cluster.repairAll()
				candidates := cluster.getCandidates()
				for _, node := range cluster.getStripe() {
					if !slices.Contains(candidates, node) {
						candidates = append(candidates, node)
					}
				}
				replaced, holder := candidates[rank], candidates[0]
				replaced.deleteAll()
				cluster.restartNode(replaced, cluster.nodes...)
				replaced.isKilled.Store(true)
				require.False(t, holder.runOnePass())
				require.Less(t, uint64(holder.GetStatus().CleanVersion), cluster.record.Version)
				replaced.isKilled.Store(false)
				require.True(t, holder.runOnePass())
				require.Equal(t, Status{CleanVersion: ids.MapVersion(cluster.record.Version)}, holder.GetStatus())
				cluster.requireRecords(0, 11)
			})
		})
	}
}

func TestB5CopiesNeverJustifyDroppingFragmentWhileCodingIsEnabled(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.putCopies(coldStamp)
		cluster.getCandidates()[4].deleteAll()
		require.True(t, cluster.getCandidates()[5].runOnePass())
		cluster.requireRecords(3, 11)
	})
}

func TestB5SurplusFragmentStaysUntilItsReplacementIsReread(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		drained := cluster.getStripe()[0]
		cluster.setWeight(drained, 0, cluster.nodes...)
		stripe, key := cluster.getStripe(), fragment.MakeKey(coldBlock.Hash, 0)
		require.True(t, stripe[1].runOnePass())
		storagetest.FlipBit(t, stripe[0].disk, dataDirectory, key[:], 2*fragment.PrefixSize)
		require.True(t, drained.runOnePass())
		require.Zero(t, drained.getFragmentMask(coldBlock.Hash))
		_, err := stripe[0].store.Verify(key)
		require.NoError(t, err)
	})
}
