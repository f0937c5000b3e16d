package daemon

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/storage"
)

// RunStorage runs a storage node until ctx ends or the node fails.
func RunStorage(ctx context.Context, file *config.File) error {
	for {
		if err := runStorageNode(ctx, file); !errors.Is(err, controlclient.ErrRegistrationExpired) {
			return err
		}
	}
}

func runStorageNode(ctx context.Context, file *config.File) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return runServer(ctx, file, pki.RoleStorage, func(p *process) (serverNode, error) {
		if err := p.persistRevocations(ctx); err != nil {
			return nil, err
		}
		if err := p.bindToCurrentIncarnation(ctx, ctx, false); err != nil {
			return nil, err
		}
		return storage.Start(storage.Options{
			Name:                     p.endpoint.Identity.Name,
			Address:                  file.Address,
			DataDirectories:          file.ListDataDirectories(),
			InventoryPath:            p.file.GetStatePath(".disks"),
			MetadataRecordPath:       p.file.GetStatePath(".metadata-nodes"),
			FailureDomain:            file.FailureDomain,
			MetaAddresses:            file.MetaAddresses,
			Endpoint:                 p.endpoint,
			Logger:                   p.logger,
			Registerer:               p.registry,
			CapacityBytes:            file.Storage.Capacity.Bytes,
			BackgroundBytesPerSecond: file.Storage.BackgroundRate.Bytes,
			ScrubPeriod:              file.Storage.ScrubPeriod.Duration,
		})
	})
}
