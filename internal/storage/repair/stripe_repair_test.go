package repair

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestCodedBlockSurvivesAnyThreeKillsAndNotFour(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.requireRecords(0, 11)
		stripe := cluster.getStripe()
		cluster.requireTolerance(3, stripe)
		for _, node := range stripe[:4] {
			node.isKilled.Store(true)
		}
		fserrtest.RequireKind(t, cluster.readRange(0, block.GroupSize), fserr.Unavailable)
	})
}

func TestEveryRangeIsAssembledWithAndWithoutParity(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		stripe := cluster.getStripe()
		for _, killedIndexes := range [][]int{nil, {0, 3, 6}, {5, 8, 9}} {
			for index, node := range stripe {
				node.isKilled.Store(slices.Contains(killedIndexes, index))
			}
			for offset := 0; offset < len(coldBlock.Data); offset += block.GroupSize {
				for end := offset; end < len(coldBlock.Data); {
					end = min(end+block.GroupSize, len(coldBlock.Data))
					require.NoError(t, cluster.readRange(offset, end-offset))
				}
			}
		}
	})
}

func TestReadOfOneGroupReadsOneGroupAndPrefixes(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		sumServedBytes := func() (sum int64) {
			for _, node := range cluster.nodes {
				sum += node.servedBytes.Swap(0)
			}
			return sum
		}
		sumServedBytes()
		require.NoError(t, cluster.readRange(3*block.GroupSize, block.GroupSize))
		require.EqualValues(t, block.GroupSize+2*fragment.PrefixSize, sumServedBytes())
	})
}

func TestHungOwnerIsDecodedAround(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		stripe := cluster.getStripe()
		stripe[0].onCall.Store(new(func(ctx context.Context) { <-ctx.Done() }))
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second) // The fetch itself fails after 10 s.
		defer cancel()
		_, err := stripe[1].coder.ReadRange(ctx, block.Range{Hash: coldBlock.Hash}, true)
		require.NoError(t, err)
	})
}

func TestB6WrongFragmentWithValidChecksumIsAvoidedAndRebuilt(t *testing.T) {
	for _, wrongIndex := range []int{1, 8} {
		t.Run(fmt.Sprint(wrongIndex), func(t *testing.T) {
			runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
				cluster.convertAll()
				stripe, key := cluster.getStripe(), fragment.MakeKey(coldBlock.Hash, wrongIndex)
				stride := fragment.GetStride(len(coldBlock.Data))
				readSlice := func() []byte {
					payload, err := stripe[wrongIndex].store.ReadFragment(t.Context(), key, 0, stride, true)
					require.NoError(t, err)
					return payload
				}
				good, wrong := readSlice(), readSlice()
				header, err := fragment.DecodeHeader(key, good[stride:])
				require.NoError(t, err)
				wrong[7]++
				_, err = stripe[wrongIndex].store.PutFragment(key, fragment.Encode(header, wrong[:stride]), coldStamp)
				require.NoError(t, err)

				stripe[0].deleteAll()
				require.True(t, stripe[2].runOnePass())
				cluster.requireRecords(0, 11)
				stripe[0].isKilled.Store(true)
				require.Eventually(t, func() bool {
					return cluster.readRange(0, len(coldBlock.Data)) == nil && slices.Equal(good, readSlice())
				}, time.Minute, 10*time.Millisecond)
				stripe[0].isKilled.Store(false)
				cluster.requireTolerance(3, stripe)
			})
		})
	}
}

func TestB6CorruptCopyOrTreeIsNoSourceOfFragments(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		owners := cluster.getCopyOwners()
		storagetest.FlipBit(t, owners[0].disk, dataDirectory, coldBlock.Data[:64], -1)
		storagetest.FlipBit(t, owners[1].disk, dataDirectory, coldBlock.Data[:64], 5)
		cluster.convertAll()
		cluster.requireRecords(0, 11)
		for index, node := range cluster.getStripe() {
			key := fragment.MakeKey(coldBlock.Hash, index)
			prefix, err := node.store.ReadFragment(t.Context(), key, 0, 0, true)
			require.NoError(t, err)
			header, err := fragment.DecodeHeader(key, prefix)
			require.NoError(t, err)
			require.NoError(t, block.VerifyTree(coldBlock.Hash, len(coldBlock.Data), header.Tree))
		}
		cluster.requireTolerance(1, cluster.nodes)
	})
}

func TestFragmentWithDamagedPrefixIsRebuiltByItsOwner(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		owner := cluster.getStripe()[9]
		// The pattern is the index and the hash, which follow the length of the block.
		storagetest.FlipBit(t, owner.disk, dataDirectory, append([]byte{9, 0, 0, 0}, coldBlock.Hash[:]...), -4)
		cluster.requireRecords(0, 10)
		require.True(t, owner.runOnePass())
		cluster.requireRecords(0, 11)
	})
}

func TestStripeOnNineNodesGetsCopiesUntilNodesReturn(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		absent := cluster.getStripe()[:3]
		for _, node := range absent {
			node.isKilled.Store(true)
			cluster.setWeight(node, 0, cluster.nodes...)
		}
		holder := cluster.getCopyOwners()[0]
		require.False(t, holder.runOnePass())
		require.True(t, holder.hasCopy())
		require.False(t, holder.convertStore())
		cluster.requireTolerance(2, cluster.nodes)
		for _, node := range absent {
			node.isKilled.Store(false)
			cluster.setWeight(node, 1, cluster.nodes...)
		}
		cluster.repairAll()
		cluster.convertAll()
		cluster.requireRecords(0, 11)
	})
}

func TestIncompleteStripeIsDegraded(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		for _, node := range cluster.getStripe()[:2] {
			node.isKilled.Store(true)
			cluster.setWeight(node, 0, cluster.nodes...)
		}
		holder := cluster.getCopyOwners()[0]
		require.False(t, holder.runOnePass())
		require.Positive(t, holder.GetStatus().DegradedCount)
		require.False(t, holder.hasCopy())
		cluster.requireTolerance(2, cluster.nodes)
	})
}

func TestConversionNeedsTwelveNodesSafeDomainsAndColdCopies(t *testing.T) {
	obstacles := map[string]func(*codingCluster){
		"eleven nodes": func(cluster *codingCluster) {
			cluster.setWeight(cluster.getCandidates()[4], 0, cluster.nodes...)
		},
		"young copies": func(cluster *codingCluster) { cluster.putCopies(coldEpoch) },
		"killed owner": func(cluster *codingCluster) { cluster.getCandidates()[4].isKilled.Store(true) },
		"disabled":     func(cluster *codingCluster) { cluster.setCoding(false, cluster.nodes...) },
		"three domains": func(cluster *codingCluster) {
			cluster.editMap(func(record *controlpb.ClusterMap) {
				for index, node := range record.StorageNodes {
					node.FailureDomain = fmt.Sprint("rack", index%3)
					node.Weights[0].FailureDomain = node.FailureDomain
				}
			}, cluster.nodes...)
		},
	}
	for name, addObstacle := range obstacles {
		t.Run(name, func(t *testing.T) {
			runCodingCluster(t, 12, func(_ *testing.T, cluster *codingCluster) {
				addObstacle(cluster)
				for _, node := range cluster.nodes {
					node.convertStore()
				}
				cluster.requireRecords(3, 0)
			})
		})
	}
}

func TestDisablingRestoresCopiesWithTheStampsOfFragments(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.putCopies(coldStamp + 1)
		cluster.convertAll()
		cluster.setCoding(false, cluster.nodes...)
		last := cluster.getCopyOwners()[2]
		last.isKilled.Store(true)
		require.False(t, cluster.getCandidates()[5].convertStore())
		cluster.requireRecords(0, 11)
		last.isKilled.Store(false)
		require.True(t, cluster.getCandidates()[5].convertStore())
		cluster.repairAll()
		cluster.sweepWithoutMarks()
		cluster.requireRecords(3, 0)
	})
}

func TestRepairLeavesGarbageFragmentsToTheSweep(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		stripe := cluster.getStripe()
		stripe[0].deleteAll()
		stripe[1].garbage = map[block.Hash]bool{fragment.MakeKey(coldBlock.Hash, 1): true}
		require.True(t, stripe[1].runOnePass())
		cluster.requireRecords(0, 10)
		cluster.sweepWithoutMarks()
		cluster.requireRecords(0, 0)
	})
}

// The map of a restored backup can predate the conversion.
func TestStripeIsReadAndRepairedWithoutAnySetting(t *testing.T) {
	runCodingCluster(t, 12, func(_ *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.editMap(func(record *controlpb.ClusterMap) { record.Coding = nil }, cluster.nodes...)
		cluster.repairAll()
		cluster.requireTolerance(1, cluster.nodes)
		for _, node := range cluster.getStripe() {
			node.deleteAll()
			cluster.restartNode(node, cluster.nodes...)
			cluster.repairAll()
		}
		cluster.convertAll()
		cluster.requireRecords(0, 11)
	})
}

func TestRestartOutsideTheStripeStartsNoComparison(t *testing.T) {
	runCodingCluster(t, 12, func(t *testing.T, cluster *codingCluster) {
		cluster.convertAll()
		cluster.repairAll()
		for _, node := range cluster.nodes {
			if !slices.Contains(cluster.getStripe(), node) {
				cluster.restartNode(node, cluster.nodes...)
			}
			node.isKilled.Store(true)
		}
		for _, node := range cluster.getStripe() {
			require.True(t, node.runOnePass())
		}
	})
}
