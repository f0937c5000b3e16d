package membership

import (
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
)

// SetReplicaCount changes only the target. The groupPlanner then adds or drops one replica of a group at a time.
func (e *Editor) SetReplicaCount(replicaCount uint32) error {
	switch activeCount := countActiveNodes(e.Next.Metadata); {
	case replicaCount != 3 && replicaCount != 5:
		return fserr.New(fserr.Invalid, "replica count is %d, expected 3 or 5", replicaCount)
	case replicaCount == e.Next.Metadata.ReplicaCount:
		return nil
	case e.Next.GetClusterVersion() < version.Format6:
		// A control leader of an earlier format never drops a surplus replica.
		return fserr.New(fserr.Invalid, "the cluster version is %d, expected at least %d; upgrade all servers first",
			e.Next.GetClusterVersion(), version.Format6)
	case replicaCount > e.Next.Metadata.ReplicaCount && activeCount < int(replicaCount):
		return fserr.New(fserr.Invalid, "%d metadata nodes are active, expected at least %d; add nodes first",
			activeCount, replicaCount)
	}
	e.EditMetadata().ReplicaCount = replicaCount
	return nil
}
