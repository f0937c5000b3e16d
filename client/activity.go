package client

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/activity"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const limitListTimeout = 2 * time.Second

// Activity lists what kept the cluster busiest during an interval, by
// descending call rate. Calls that a client's cache answered do not count.
type Activity struct {
	Clients     []Load `json:"clients"`
	Directories []Load `json:"directories"`
	Blocks      []Load `json:"blocks"`
	// Users lacks background work, and the block transfers of release 0.5.0.
	Users []Load `json:"users"`
	// Limited has the users and clients whose caps were delaying calls at the end of the interval, named as in
	// "user 1000 (ada)" or "client login1". Their rates are those that the caps count.
	Limited []Load `json:"limited"`
	// SilentAddresses are the nodes whose calls are missing.
	SilentAddresses []string `json:"silent_addresses"`
}

// Load is the traffic of one client, user, directory or block.
type Load struct {
	// Name is a client's name, a directory's path or a block's hash. A
	// directory that no longer exists is named "inode N". A user is named by the uid,
	// followed by the login name if this machine knows it, as in "1000 (ada)".
	Name           string  `json:"name"`
	CallsPerSecond float64 `json:"calls_per_second"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// WaitingCount is the mean number of its calls that were waiting for their turn.
	WaitingCount float64 `json:"waiting_count"`
}

// SampleActivity watches every node for duration, at most a minute, and returns
// the limit busiest clients, users, directories and blocks. It needs admin credentials.
func (c *Client) SampleActivity(ctx context.Context, duration time.Duration, limit int) (Activity, error) {
	sample, silentAddresses, err := activity.Collect(ctx, c.endpoint.Pool, c.listNodeAddresses(), duration, limit)
	if err != nil {
		return Activity{}, treeclient.ConvertError(err)
	}
	convertCounters := func(counters []*nodepb.Counter, getName func(key []byte) string) []Load {
		loads := make([]Load, len(counters))
		for index, counter := range counters {
			seconds := duration.Seconds()
			loads[index] = Load{
				getName(counter.Key), float64(counter.CallCount) / seconds, float64(counter.PayloadBytes) / seconds,
				time.Duration(counter.WaitNanoseconds).Seconds() / seconds,
			}
		}
		return loads
	}
	return Activity{
		Clients: convertCounters(sample.Clients, func(key []byte) string { return string(key) }),
		Directories: convertCounters(sample.Directories, func(key []byte) string {
			directory := ids.Inode(binary.BigEndian.Uint64(key))
			if path, err := c.tree.FindDirectoryPath(ctx, directory); err == nil {
				return path
			}
			return fmt.Sprintf("inode %d", directory)
		}),
		Blocks:          convertCounters(sample.Blocks, hex.EncodeToString),
		Users:           convertCounters(sample.Users, formatUserKey),
		Limited:         c.listLimited(ctx),
		SilentAddresses: silentAddresses,
	}, nil
}

func formatUserKey(key []byte) string { return activity.FormatUser(binary.BigEndian.Uint32(key)) }

// listLimited returns nothing if the control leader does not answer, because a sample is needed most in an outage.
func (c *Client) listLimited(ctx context.Context) []Load {
	loads, control := []Load{}, c.tree.Core.Control
	if len(control.GetMap().Record().GetLimits()) == 0 {
		return loads
	}
	ctx, cancel := context.WithTimeout(ctx, limitListTimeout)
	defer cancel()
	response, _ := controlclient.Call(ctx, control, controlpb.ListLimits, new(controlpb.ListLimitsRequest))
	for _, use := range response.GetUses() {
		if waitingCount := use.Calls.GetWaitingCount() + use.Bytes.GetWaitingCount(); waitingCount > 0 {
			name := activity.FormatLimitSubject(use.Limit)
			loads = append(loads, Load{name, use.Calls.GetRate(), use.Bytes.GetRate(), waitingCount})
		}
	}
	return loads
}

func (c *Client) listNodeAddresses() []string {
	var addresses []string
	clusterMap := c.tree.Core.Control.GetMap().Record()
	for _, node := range clusterMap.GetMetadata().GetNodes() {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			addresses = append(addresses, node.Address)
		}
	}
	for _, node := range clusterMap.StorageNodes {
		if node.State != controlpb.NodeState_NODE_STATE_REMOVED {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}
