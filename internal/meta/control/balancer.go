package control

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// balanceInterval is how long the storage nodes must be unchanged before their
	// weights are balanced, so that nodes which are added together cause one change.
	balanceInterval = 5 * time.Second
	// balancePercent is the use of one node's capacity from which uneven placement
	// is worth moving blocks.
	balancePercent = 60
)

// runBalancer evens the ownership of placement groups once the cluster fills.
func (l *leader) runBalancer() {
	var previousVersion, balancedVersion uint64
	for ctxtime.Sleep(l.ctx, balanceInterval) {
		current := l.getHealth()
		version := current.ClusterMap.RepairVersion
		if version == previousVersion && version != balancedVersion &&
			slices.ContainsFunc(current.Storage, needsBalancing) {
			err := l.balanceWeights(current.ClusterMap)
			l.logFailure("balance the storage nodes", err)
			if err == nil {
				balancedVersion = version
			}
		}
		previousVersion = version
	}
}

func needsBalancing(storage nodehealth.StorageNode) bool {
	return storage.Node.HasWeight() && storage.Report.GetUsedBytes() > storage.Node.CapacityBytes/100*balancePercent
}

func (l *leader) balanceWeights(record *controlpb.ClusterMap) error {
	clusterMap, err := placement.NewMap(record)
	if err != nil {
		return err
	}
	weights := clusterMap.BalanceWeights(l.ctx)
	if weights == nil {
		return nil
	}
	l.logger.Info("balancing the weights of the storage nodes; repair moves the affected blocks")
	return l.editMap(l.ctx, func(editor *membership.Editor) error {
		if editor.Next.RepairVersion == record.RepairVersion {
			editor.SetBalancedWeights(weights)
		}
		return nil
	})
}
