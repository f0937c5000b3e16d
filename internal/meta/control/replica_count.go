package control

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func (l *leader) setReplicaCount(
	ctx context.Context, request *controlpb.SetReplicaCountRequest,
) (*controlpb.SetReplicaCountResponse, error) {
	return &controlpb.SetReplicaCountResponse{}, l.editMap(ctx, func(editor *mapEditor) error {
		return editor.setReplicaCount(request.ReplicaCount)
	})
}

// setReplicaCount changes only the target. The groupPlanner then adds or drops one replica of a group at a time.
func (e *mapEditor) setReplicaCount(replicaCount uint32) error {
	switch activeCount := countActiveNodes(e.next.Metadata); {
	case replicaCount != 3 && replicaCount != 5:
		return fserr.New(fserr.Invalid, "replica count is %d, expected 3 or 5", replicaCount)
	case replicaCount == e.next.Metadata.ReplicaCount:
		return nil
	case e.next.GetClusterVersion() < version.Format6:
		// A control leader of an earlier format never drops a surplus replica.
		return fserr.New(fserr.Invalid, "the cluster version is %d, expected at least %d; upgrade all servers first",
			e.next.GetClusterVersion(), version.Format6)
	case replicaCount > e.next.Metadata.ReplicaCount && activeCount < int(replicaCount):
		return fserr.New(fserr.Invalid, "%d metadata nodes are active, expected at least %d; add nodes first",
			activeCount, replicaCount)
	}
	e.editMetadata().ReplicaCount = replicaCount
	return nil
}
