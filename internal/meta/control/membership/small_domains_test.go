package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/coding"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const sampledGroupCount = 2000

// newRackEditor returns an editor of a coded cluster with format, whose domains have sizes equal nodes.
func newRackEditor(t *testing.T, format version.Format, acceptsOneDomain bool, sizes ...int) *Editor {
	editor := NewEditor(&controlpb.ClusterMap{
		FormatVersion: controlpb.MapFormatVersion, Version: 1, ClusterFormat: uint32(format),
		Metadata: controlpb.NewMetadataLayout([]string{"unused"}, 1, 1),
	})
	for domainIndex, size := range sizes {
		for range size {
			_, err := editor.RegisterStorage(makeRegistration(len(editor.Next.StorageNodes), domainIndex), false)
			require.NoError(t, err)
		}
	}
	request := &controlpb.SetCodingRequest{IsEnabled: true, AcceptsOneDomain: acceptsOneDomain}
	require.NoError(t, editor.SetCoding(request, nodehealth.Snapshot{}))
	return NewEditor(editor.Next)
}

// commitVersion ends the version of editor as the leader does, and returns its map.
func commitVersion(t *testing.T, editor *Editor) *placement.Map {
	editor.LimitSmallDomains()
	clusterMap, err := placement.NewMap(editor.Next)
	require.NoError(t, err)
	*editor = *NewEditor(editor.Next)
	return clusterMap
}

func requireSafeStripes(t *testing.T, clusterMap *placement.Map) {
	for group := range placement.Group(sampledGroupCount) {
		stripe := clusterMap.GetStripe(group)
		require.True(t, stripe.IsDomainSafe(), "group=%d", group)
		require.Subset(t, stripe[:], clusterMap.GetOwners(group))
	}
}

func TestNodesOfSmallDomainTakeTheirShareOfFragments(t *testing.T) {
	for _, sizes := range [][]int{
		{6, 6, 6, 6, 1}, {30, 30, 30, 30, 1, 1}, {20, 20, 20, 20, 8}, append(slices.Repeat([]int{10}, 10), 1),
	} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			editor := newRackEditor(t, version.Format8, len(sizes) < 10, sizes...)
			before, err := placement.NewMap(editor.Next)
			require.NoError(t, err)
			after := commitVersion(t, editor)
			requireSafeStripes(t, after)
			fragmentCounts := make(map[string]int)
			for group := range placement.Group(sampledGroupCount) {
				holders := after.GetStripeHolders(group)
				for index, previous := range before.GetStripe(group) {
					require.Contains(t, holders, after.GetStorageNode(previous.ID))
					owner := after.GetStripe(group)[index]
					require.True(t, owner.ID == previous.ID || after.IsStripeStale(group, after.Version()-1))
					fragmentCounts[owner.FailureDomain]++
				}
			}
			nodeShare := float64(sampledGroupCount*fragment.Count) / float64(after.CountPlacedNodes())
			for domainIndex, size := range sizes {
				require.InEpsilon(t, nodeShare*float64(size), fragmentCounts[fmt.Sprint("rack", domainIndex)], 0.2)
			}
		})
	}
}

func TestDomainIsNotLimitedWithoutGainConsentOrFormat(t *testing.T) {
	for name, editor := range map[string]*Editor{
		"equal domains":  newRackEditor(t, version.Format8, true, 6, 6, 6, 6, 6),
		"equal nodes":    newRackEditor(t, version.Format8, false, slices.Repeat([]int{1}, 13)...),
		"all small":      newRackEditor(t, version.Format8, true, 20, 5, 5, 5, 5),
		"needed for one": newRackEditor(t, version.Format8, true, 20, 20, 20, 2),
		"needed for two": newRackEditor(t, version.Format8, false, append(slices.Repeat([]int{10}, 9), 1)...),
		"earlier format": newRackEditor(t, version.Format7, true, 6, 6, 6, 6, 1),
	} {
		editor.LimitSmallDomains()
		require.False(t, editor.IsChanged, name)
	}
}

func TestLimitedNodeCompletesStripesThatNeedIt(t *testing.T) {
	editor := newRackEditor(t, version.Format8, true, 8, 8, 8, 4, 1)
	require.True(t, commitVersion(t, editor).Record().StorageNodes[28].IsStripeLimited)
	for _, id := range []uint32{25, 26, 27} {
		node := editor.editStorageNode(id)
		node.Down, node.Out = true, true
		editor.updateWeight(node)
	}
	clusterMap := commitVersion(t, editor)
	requireSafeStripes(t, clusterMap)
	require.EqualValues(t, 1, coding.SumStatus(nodehealth.Snapshot{ClusterMap: clusterMap.Record()}).DomainTolerance)
}
