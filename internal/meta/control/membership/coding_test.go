package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const testCapacityBytes = 1 << 40

func makeRegistration(nodeIndex, domainIndex int) *controlpb.RegisterStorageRequest {
	name := fmt.Sprint("storage", nodeIndex)
	return &controlpb.RegisterStorageRequest{
		Name: name, Address: name, FailureDomain: fmt.Sprint("rack", domainIndex), CapacityBytes: testCapacityBytes,
	}
}

func newCodingEditor(t *testing.T, nodeCount, domainCount int) *Editor {
	editor := NewEditor(&controlpb.ClusterMap{Version: 1, ClusterFormat: uint32(version.Format6)})
	for index := range nodeCount {
		_, err := editor.RegisterStorage(makeRegistration(index, index%domainCount), false)
		require.NoError(t, err)
	}
	return NewEditor(editor.Next)
}

func TestCodingRefusalNamesWhatIsMissing(t *testing.T) {
	enableCoding := func(nodeCount, domainCount int, acceptsOneDomain bool) error {
		request := &controlpb.SetCodingRequest{IsEnabled: true, AcceptsOneDomain: acceptsOneDomain}
		return newCodingEditor(t, nodeCount, domainCount).SetCoding(request, nodehealth.Snapshot{})
	}
	require.ErrorContains(t, enableCoding(11, 11, true), "needs 12 active storage nodes, and has 11")
	require.ErrorContains(t, enableCoding(30, 3, true), "at least 4 domains")
	require.ErrorContains(t, enableCoding(18, 9, false), "--accept-one-domain")
	require.NoError(t, enableCoding(18, 9, true))
	require.NoError(t, enableCoding(12, 10, false))
}

func TestDomainToleranceDoesNotDropWithoutConsent(t *testing.T) {
	editor := newCodingEditor(t, 13, 10)
	require.NoError(t, editor.SetCoding(&controlpb.SetCodingRequest{IsEnabled: true}, nodehealth.Snapshot{}))
	drainNode := func(index int) error {
		request := &controlpb.SetNodeStateRequest{State: stateDraining}
		return editor.SetStorageState(nodehealth.StorageNode{Node: editor.Next.StorageNodes[index]}, request)
	}
	require.ErrorContains(t, drainNode(9), "--accept-one-domain")
	_, err := editor.RegisterStorage(makeRegistration(9, 0), false)
	require.ErrorContains(t, err, "--accept-one-domain")
	require.NoError(t, drainNode(12))
	require.ErrorContains(t, drainNode(11), "needs 12")
}

func TestDisablingCodingNeedsSpaceForCopies(t *testing.T) {
	editor := newCodingEditor(t, 12, 12)
	require.NoError(t, editor.SetCoding(&controlpb.SetCodingRequest{IsEnabled: true}, nodehealth.Snapshot{}))
	disableCoding := func(usedPercent uint64) error {
		current, usedBytes := nodehealth.Snapshot{ClusterMap: editor.Next}, testCapacityBytes/100*usedPercent
		for _, node := range editor.Next.StorageNodes {
			report := &controlpb.StorageReport{
				UsedBytes: usedBytes, AvailableBytes: testCapacityBytes - usedBytes,
				Coding: &controlpb.CodingReport{FragmentBytes: usedBytes, CodedBytes: usedBytes * 8 / 11},
			}
			current.Storage = append(current.Storage, nodehealth.StorageNode{Node: node, Report: report})
		}
		return editor.SetCoding(&controlpb.SetCodingRequest{}, current)
	}
	require.ErrorContains(t, disableCoding(46), "three copies of the coded blocks need")
	require.NoError(t, disableCoding(44))
}

func TestFragmentsOfALostMapGetASetting(t *testing.T) {
	editor := newCodingEditor(t, 12, 12)
	report := &controlpb.StorageReport{Coding: new(controlpb.CodingReport)}
	editor.adoptFragments([]nodehealth.StorageNode{{Report: report}, {}})
	require.Nil(t, editor.Next.Coding)
	report.Coding.FragmentCount = 1
	editor.adoptFragments([]nodehealth.StorageNode{{Report: report}, {}})
	require.ErrorContains(t, editor.checkCodingDomains(editor.Next.StorageNodes[0], nil), "needs 12")
}

// newEditorWithOutNodes enables coding in four domains, moves the node at index 1 to domain 0, and then takes out and
// evacuates the nodes at outIndexes.
func newEditorWithOutNodes(t *testing.T, nodeCount int, outIndexes ...uint32) *Editor {
	editor := newCodingEditor(t, nodeCount, 4)
	request := &controlpb.SetCodingRequest{IsEnabled: true, AcceptsOneDomain: true}
	require.NoError(t, editor.SetCoding(request, nodehealth.Snapshot{}))
	_, err := editor.RegisterStorage(makeRegistration(1, 0), false)
	require.NoError(t, err)
	for _, index := range outIndexes {
		node := editor.editStorageNode(index + 1)
		node.Down, node.Out, node.IsEvacuated = true, true, true
		editor.updateWeight(node)
	}
	return NewEditor(editor.Next)
}

func TestOutNodeCannotPutFourFragmentsInOneDomain(t *testing.T) {
	for _, outIndexes := range [][]uint32{{5}, {1, 5}, {2, 3}, {2, 3, 5}} {
		editor := newEditorWithOutNodes(t, 12, outIndexes...)
		_, err := editor.RegisterStorage(makeRegistration(5, 0), false)
		require.ErrorContains(t, err, "at most 3 share a failure domain", "outIndexes=%v", outIndexes)
		_, err = editor.RegisterStorage(makeRegistration(5, 1), false)
		require.NoError(t, err, "outIndexes=%v", outIndexes)
	}
}

func TestDrainOrRemovalOfOutNodeLeavesTwelveActiveNodes(t *testing.T) {
	for _, state := range []controlpb.NodeState{stateDraining, stateRemoved} {
		editor := newEditorWithOutNodes(t, 13, 0, 1)
		setState := func(index int, isForced bool) error {
			return editor.SetStorageState(nodehealth.StorageNode{Node: editor.Next.StorageNodes[index]},
				&controlpb.SetNodeStateRequest{State: state, Force: isForced})
		}
		require.NoError(t, setState(0, false))
		require.ErrorContains(t, setState(1, false), "needs 12")
		require.NoError(t, setState(1, true))
	}
}
