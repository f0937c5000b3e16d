package localcluster

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// claimRootDirectory gives a root directory that root owns to the calling user,
// who could otherwise create nothing in the cluster's mounts.
func claimRootDirectory(ctx context.Context, adminFile *config.File, endpoint *rpc.Endpoint) error {
	if os.Geteuid() == 0 {
		return nil
	}
	options := fsclient.NewOptions(adminFile, endpoint)
	options.Logger = slog.New(slog.DiscardHandler)
	client, err := fsclient.New(ctx, options)
	if err != nil {
		return err
	}
	defer client.Close()
	root, err := client.Meta.GetState(ctx, ids.RootInode)
	if err == nil && root.Attributes.Uid == 0 {
		owner := &namespacepb.AttributeChanges{Uid: new(uint32(os.Geteuid())), Gid: new(uint32(os.Getegid()))}
		_, err = client.Meta.SetAttributes(ctx, nil, ids.RootInode, owner)
	}
	if err != nil {
		return fmt.Errorf("give the root directory to user %d: %w", os.Geteuid(), err)
	}
	return nil
}
