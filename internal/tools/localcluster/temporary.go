package localcluster

import (
	"context"
	"errors"
	"os"
)

// RunTemporary starts a cluster in a new directory below parent, calls use, and
// then stops and deletes the cluster, also after an error or the end of ctx.
func RunTemporary(ctx context.Context, parent string, spec Spec, use func(*Cluster) error) error {
	directory, err := os.MkdirTemp(parent, "vulcan-")
	if err != nil {
		return err
	}
	cluster, err := Create(directory, spec)
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	if err = cluster.Up(ctx, cluster.Nodes); err == nil {
		err = use(cluster)
	}
	if stopErr := cluster.Down(cluster.Nodes); stopErr != nil {
		return errors.Join(err, stopErr)
	}
	return errors.Join(err, os.RemoveAll(directory))
}
