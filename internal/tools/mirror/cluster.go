package mirror

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
)

// NewPush describes a push of the snapshots of directory, and of former directories at that path, without a target.
// It fails if there is none.
func NewPush(ctx context.Context, cluster *client.Client, directory string) (Push, error) {
	core := clientcore.Get(cluster)
	push := Push{
		ClusterID: core.Control.GetMap().Record().GetClusterId(), Path: path.Join("/", directory),
		Store: snapshot.NewStore(core), Blocks: snapshottree.ClusterReader{Blocks: core.Blocks},
	}
	// The shard accepts the record of a push only from an administrator.
	snapshots, err := cluster.WithUser(client.User{}).ListSnapshots(ctx, directory)
	if err == nil && len(snapshots) == 0 {
		err = fmt.Errorf("%s has no snapshot; run 'vulcan snapshot create' first", push.Path)
	}
	if err != nil {
		return push, err
	}
	var listed []uint64
	for _, found := range snapshots {
		if !slices.Contains(listed, found.Series) {
			series, err := push.Store.ReadSeries(ctx, found.Series)
			if err != nil {
				return push, err
			}
			listed, push.Series = append(listed, found.Series), append(push.Series, series)
		}
	}
	return push, nil
}
