package controlclient

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const (
	// storageAnswerTimeout is how long a declaration waits for storage nodes that are starting.
	storageAnswerTimeout = 10 * time.Second
	// electionTimeout is how long it then waits for the leaders of all groups.
	electionTimeout     = 30 * time.Second
	declarationInterval = 250 * time.Millisecond
)

// DeclareLost tells every running metadata node that the disks of nodes, given by name or address, will never
// return. It needs no leader. It returns the groups that waited for those disks, once every group has a leader.
func (c *Client) DeclareLost(ctx context.Context, nodes []string) (groups []uint32, _ error) {
	current, err := c.WaitForMap(ctx, 0)
	if err != nil {
		return nil, err
	}
	declared := slices.Clone(nodes)
	for _, node := range current.Record().GetMetadata().GetNodes() {
		if slices.Contains(nodes, node.Name) {
			declared = append(declared, node.Address)
		}
	}
	recorded, err := c.waitForRecordedMembers(ctx, current.Record(), declared)
	if err != nil {
		return nil, err
	}
	// Each group notices the loss at its own election timeout, so the declaration is repeated.
	for deadline := time.Now().Add(electionTimeout); time.Now().Before(deadline); {
		var added []uint32
		added, err = c.sendDeclaration(ctx, declared, recorded)
		if groups = append(groups, added...); len(groups) == 0 {
			return nil, cmp.Or[error](err, fserr.New(fserr.Invalid,
				"no running metadata node waits for the disks of %q; 'vulcan status' names the awaited nodes", nodes))
		}
		if len(added) == 0 && len(c.listLeaderlessGroups(ctx, current.Record())) == 0 {
			return slices.Compact(slices.Sorted(slices.Values(groups))), nil
		}
		if !ctxtime.Sleep(ctx, declarationInterval) {
			return nil, ctx.Err()
		}
	}
	return nil, cmp.Or[error](err, fserr.New(fserr.Conflict, "the groups %v have no leader %s after the declaration; "+
		"start an empty node at the former address of each lost node, and repeat this command with all nodes that "+
		"'vulcan status' names; if a group has no replica left, restore a backup",
		c.listLeaderlessGroups(ctx, current.Record()), electionTimeout))
}

// waitForRecordedMembers returns the metadata nodes that most storage nodes of current know, apart from declared ones.
// The running metadata nodes may have lost every record of a survivor's successor.
func (c *Client) waitForRecordedMembers(
	ctx context.Context, current *controlpb.ClusterMap, declared []string,
) (*multiraftpb.DescribeWaitResponse, error) {
	for deadline := time.Now().Add(storageAnswerTimeout); ; {
		records := c.FetchMetadataRecords(ctx, current.StorageNodes)
		absent := slices.DeleteFunc(listStorageAddresses(current.StorageNodes), func(address string) bool {
			_, hasAnswered := records[address]
			return hasAnswered || slices.Contains(declared, address)
		})
		if len(absent) == 0 || len(records) > len(absent) {
			return describeRecordedMembers(current, slices.Collect(maps.Values(records))), nil
		}
		if time.Now().After(deadline) || !ctxtime.Sleep(ctx, declarationInterval) {
			return nil, fserr.New(fserr.Conflict, "the storage nodes at %s do not answer, and may know of newer "+
				"metadata nodes; start them or, if they are retired, add those addresses to this command",
				strings.Join(absent, " and "))
		}
	}
}

// sendDeclaration returns the groups that waited for the disks at the declared addresses.
func (c *Client) sendDeclaration(
	ctx context.Context, declared []string, recorded *multiraftpb.DescribeWaitResponse,
) (groups []uint32, _ error) {
	survey := c.surveyNodes(ctx, recorded)
	// An absent node may have replaced a survivor, which cannot know that.
	if absent := survey.listAbsentNodes(declared); len(absent) > 0 {
		if len(survey.listDescriptions()) == 0 {
			return nil, nil
		}
		return nil, fserr.New(fserr.Conflict, "%s (a node that answers at such an address has another id); "+
			"start them or, if their disks are lost or retired, add those addresses to this command",
			describeAbsentNodes(absent))
	}
	request := &multiraftpb.DeclareLostRequest{Addresses: declared}
	responses, err := callNodes(ctx, c, survey.addresses, multiraftpb.DeclareLost, request)
	for _, response := range responses {
		groups = append(groups, response.GetGroups()...)
	}
	return groups, err
}

func (c *Client) listLeaderlessGroups(ctx context.Context, current *controlpb.ClusterMap) (groups []uint32) {
	responses := c.surveyNodes(ctx, nil).responses
	for group := range uint32(len(current.GetMetadata().GetGroups())) {
		isLeader := func(node *multiraftpb.DescribeWaitResponse) bool {
			return slices.Contains(node.GetLedGroups(), group)
		}
		if !slices.ContainsFunc(responses, isLeader) {
			groups = append(groups, group)
		}
	}
	return groups
}
