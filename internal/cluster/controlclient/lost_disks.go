package controlclient

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// nodeCallTimeout bounds a call to one metadata node, which may be down.
const nodeCallTimeout = 2 * time.Second

// ReplicaWaitAction tells an operator how to end the waits of ListReplicaWaits.
const ReplicaWaitAction = "start the awaited nodes with their disks or, if those are lost permanently, " +
	"run 'vulcan node declare-lost' with their addresses"

// callMetadataNodes calls all addresses, and returns their responses or nil. It fails only if all do.
func callMetadataNodes[Request, Response any](
	ctx context.Context, c *Client, addresses []string, method *rpc.Method[Request, Response], request *Request,
) ([]*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	responses, failures := make([]*Response, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { responses[index], failures[index] = method.Call(ctx, c.endpoint.Pool, address, request) })
	}
	if calls.Wait(); !slices.Contains(failures, nil) {
		return nil, errors.Join(failures...)
	}
	return responses, nil
}

// describeWaits asks the known metadata nodes, and the ones that those name, because the only available
// map may be outdated. It returns the responses and their addresses.
func (c *Client) describeWaits(ctx context.Context) (all []*multiraftpb.DescribeWaitResponse, addresses []string) {
	var asked []string
	pending := slices.Concat(c.seedAddresses, c.endpoint.AllMetaAddresses.Load())
	for len(pending) > 0 {
		pending = slices.Compact(slices.Sorted(slices.Values(pending)))
		// Nodes may be down, and the callers report that.
		responses, _ := callMetadataNodes(ctx, c, pending, multiraftpb.DescribeWait, &multiraftpb.DescribeWaitRequest{})
		asked = append(asked, pending...)
		for index, response := range responses {
			if response != nil {
				all, addresses = append(all, response), append(addresses, pending[index])
				pending = slices.Concat(pending, response.RunningAddresses, response.MemberAddresses)
			}
		}
		pending = slices.DeleteFunc(pending, func(address string) bool { return slices.Contains(asked, address) })
	}
	return all, addresses
}

// ListReplicaWaits says for which disks the running metadata nodes wait. It needs no leader.
func (c *Client) ListReplicaWaits(ctx context.Context) (descriptions []string) {
	mapCtx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	c.refreshReplicas(mapCtx)
	responses, _ := c.describeWaits(ctx)
	for _, response := range responses {
		if response.Description != "" && !slices.Contains(descriptions, response.Description) {
			descriptions = append(descriptions, response.Description)
		}
	}
	return descriptions
}

// DeclareLost tells every running metadata node that the disks of nodes, given by name or
// address, will never return. It needs no leader. It returns the groups that waited for them.
func (c *Client) DeclareLost(ctx context.Context, nodes []string) (groups []uint32, err error) {
	current, err := c.WaitForMap(ctx, 0)
	if err != nil {
		return nil, err
	}
	request := &multiraftpb.DeclareLostRequest{Addresses: slices.Clone(nodes)}
	for _, node := range current.Record().GetMetadata().GetNodes() {
		if slices.Contains(nodes, node.Name) {
			request.Addresses = append(request.Addresses, node.Address)
		}
	}
	waits, addresses := c.describeWaits(ctx)
	noWaitErr := fserr.New(fserr.Invalid,
		"no running metadata node waits for the disks of %q; 'vulcan status' names the awaited nodes", nodes)
	// An absent node may have replaced a survivor, which cannot know that.
	excludedAddresses := slices.Concat(listUnambiguousAddresses(waits, addresses), request.Addresses)
	if absent := listAbsentNodes(waits, excludedAddresses); len(absent) > 0 {
		if !slices.ContainsFunc(waits, func(w *multiraftpb.DescribeWaitResponse) bool { return w.Description != "" }) {
			return nil, noWaitErr
		}
		return nil, fserr.New(fserr.Conflict, "the metadata nodes at %s do not answer, and may hold newer commits "+
			"(a node that answers at such an address has another id); "+
			"start them or, if their disks are lost or retired, add those addresses to this command",
			strings.Join(absent, " and "))
	}
	responses, err := callMetadataNodes(ctx, c, addresses, multiraftpb.DeclareLost, request)
	for _, response := range responses {
		groups = append(groups, response.GetGroups()...)
	}
	if err == nil && len(groups) == 0 {
		err = noWaitErr
	}
	slices.Sort(groups)
	return slices.Compact(groups), err
}

// listUnambiguousAddresses returns the addresses of responses, except those that a response maps to another node id.
func listUnambiguousAddresses(responses []*multiraftpb.DescribeWaitResponse, addresses []string) (result []string) {
	for index, address := range addresses {
		nodeID := responses[index].NodeId
		hasOtherID := func(peer *multiraftpb.DescribeWaitResponse) bool {
			return peer.MemberIds[address] != 0 && peer.MemberIds[address] != nodeID
		}
		if nodeID == 0 || !slices.ContainsFunc(responses, hasOtherID) {
			result = append(result, address)
		}
	}
	return result
}

// listAbsentNodes returns the sorted addresses of the other members that responses name, except excludedAddresses.
func listAbsentNodes(responses []*multiraftpb.DescribeWaitResponse, excludedAddresses []string) (absent []string) {
	for _, response := range responses {
		for _, address := range response.MemberAddresses {
			// Another node may have taken the address that a running node has left.
			isSameNode := func(running *multiraftpb.DescribeWaitResponse) bool {
				return running.MappedAddress == address && running.NodeId == response.MemberIds[address]
			}
			if !slices.ContainsFunc(responses, isSameNode) {
				absent = append(absent, address)
			}
		}
	}
	slices.Sort(absent)
	return slices.DeleteFunc(slices.Compact(absent),
		func(address string) bool { return slices.Contains(excludedAddresses, address) })
}
