package controlclient

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// nodeCallTimeout bounds a call to one node, which may be down.
const nodeCallTimeout = 2 * time.Second

// ReplicaWaitAction tells an operator how to end the waits of ListReplicaWaits.
const ReplicaWaitAction = "start the awaited nodes with their disks or, if those are lost permanently, " +
	"run 'vulcan node declare-lost' with their addresses"

// callNodes calls all addresses, and returns their responses or nil. It fails only if all do.
func callNodes[Request, Response any](
	ctx context.Context, c *Client, addresses []string, method *rpc.Method[Request, Response], request *Request,
) ([]*Response, error) {
	responses, failures := callEachNode(ctx, c, addresses, method, request)
	if !slices.Contains(failures, nil) {
		return responses, errors.Join(failures...)
	}
	return responses, nil
}

// callEachNode returns a response or an error for each address.
func callEachNode[Request, Response any](
	ctx context.Context, c *Client, addresses []string, method *rpc.Method[Request, Response], request *Request,
) ([]*Response, []error) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	responses, failures := make([]*Response, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { responses[index], failures[index] = method.Call(ctx, c.endpoint.Pool, address, request) })
	}
	calls.Wait()
	return responses, failures
}

// nodeSurvey holds what the running nodes know of the metadata nodes.
type nodeSurvey struct {
	// responses are those of the metadata nodes at addresses.
	responses []*multiraftpb.DescribeWaitResponse
	addresses []string
	// recorded has the members that the storage nodes know. It may be nil.
	recorded *multiraftpb.DescribeWaitResponse
}

// describeRecordedMembers returns the metadata nodes in the newest of records, or nil unless it is newer than current.
func describeRecordedMembers(
	current *controlpb.ClusterMap, records []*controlpb.ClusterMap,
) *multiraftpb.DescribeWaitResponse {
	newest := current
	for _, record := range records {
		if record.GetBootstrapID() == current.GetBootstrapID() &&
			record.GetMetadata().GetChangedVersion() > newest.GetMetadata().GetChangedVersion() {
			newest = record
		}
	}
	if newest == current {
		return nil
	}
	members := &multiraftpb.DescribeWaitResponse{MemberIds: make(map[string]uint32)}
	for _, node := range newest.Metadata.Nodes {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			members.MemberAddresses = append(members.MemberAddresses, node.Address)
			members.MemberIds[node.Address] = node.Id
		}
	}
	return members
}

// surveyNodes asks the known metadata nodes, and the ones that those name, because the only available
// map may be outdated.
func (c *Client) surveyNodes(ctx context.Context, recorded *multiraftpb.DescribeWaitResponse) nodeSurvey {
	var asked []string
	survey := nodeSurvey{recorded: recorded}
	pending := slices.Concat(c.seedAddresses, c.endpoint.AllMetaAddresses.Load(), recorded.GetMemberAddresses())
	for len(pending) > 0 {
		pending = slices.Compact(slices.Sorted(slices.Values(pending)))
		// Nodes may be down, and the callers report that.
		responses, _ := callNodes(ctx, c, pending, multiraftpb.DescribeWait, &multiraftpb.DescribeWaitRequest{})
		asked = append(asked, pending...)
		for index, response := range responses {
			if response != nil {
				survey.responses = append(survey.responses, response)
				survey.addresses = append(survey.addresses, pending[index])
				pending = slices.Concat(pending, response.RunningAddresses, response.MemberAddresses)
			}
		}
		pending = slices.DeleteFunc(pending, func(address string) bool { return slices.Contains(asked, address) })
	}
	return survey
}

// ListReplicaWaits says for which disks the running metadata nodes wait. It needs no leader.
func (c *Client) ListReplicaWaits(ctx context.Context) []string {
	mapCtx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	c.refreshReplicas(mapCtx)
	return c.surveyNodes(ctx, nil).describeWaits()
}

// describeWaits reports a lost majority only as a possibility while members are absent, because a replaced replica
// takes its drained peers for erased ones.
func (s nodeSurvey) describeWaits() []string {
	descriptions, absent := s.listDescriptions(), s.listAbsentNodes(nil)
	if len(descriptions) == 0 || len(absent) == 0 {
		return descriptions
	}
	for _, response := range s.responses {
		if index := slices.Index(descriptions, response.Description); response.HasLostMajority && index >= 0 {
			descriptions[index] = "only if their disks are lost too, " + response.Description
		}
	}
	return slices.Insert(descriptions, 0, describeAbsentNodes(absent)+", so start them first")
}

func describeAbsentNodes(addresses []string) string {
	return "the metadata nodes at " + strings.Join(addresses, " and ") + " do not answer, and may hold newer commits"
}

func (s nodeSurvey) listDescriptions() (descriptions []string) {
	for _, response := range s.responses {
		if response.Description != "" && !slices.Contains(descriptions, response.Description) {
			descriptions = append(descriptions, response.Description)
		}
	}
	return descriptions
}

// listMemberSources returns everything that names members. An element may be nil.
func (s nodeSurvey) listMemberSources() []*multiraftpb.DescribeWaitResponse {
	return append(slices.Clip(s.responses), s.recorded)
}

// listUnambiguousAddresses returns the addresses that have answered, except those that a source maps to another id.
func (s nodeSurvey) listUnambiguousAddresses() (result []string) {
	for index, address := range s.addresses {
		nodeID := s.responses[index].NodeId
		hasOtherID := func(source *multiraftpb.DescribeWaitResponse) bool {
			return source.GetMemberIds()[address] != 0 && source.GetMemberIds()[address] != nodeID
		}
		if nodeID == 0 || !slices.ContainsFunc(s.listMemberSources(), hasOtherID) {
			result = append(result, address)
		}
	}
	return result
}

// listAbsentNodes returns the sorted addresses of the members that have not answered, except the declared ones.
func (s nodeSurvey) listAbsentNodes(declared []string) (absent []string) {
	excluded := slices.Concat(s.listUnambiguousAddresses(), declared)
	for _, source := range s.listMemberSources() {
		for _, address := range source.GetMemberAddresses() {
			// Another node may have taken the address that a running node has left.
			isSameNode := func(running *multiraftpb.DescribeWaitResponse) bool {
				return running.MappedAddress == address && running.NodeId == source.MemberIds[address]
			}
			if !slices.ContainsFunc(s.responses, isSameNode) && !slices.Contains(excluded, address) {
				absent = append(absent, address)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(absent)))
}
