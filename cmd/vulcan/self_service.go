package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/selfservice"
)

const selfServiceHelp = `

Without a configuration whose key you can read, paths are local paths inside a
mount, which runs the command as you. With one, they start at the root of the
file system.`

// fileService has the operations that both a session and a local mount provide.
type fileService interface {
	History(ctx context.Context, path string) ([]client.Revision, error)
	Restore(ctx context.Context, path string, options client.RestoreOptions) (client.CopyResult, error)
	Clone(ctx context.Context, source, destination string) (client.CopyResult, error)
	Lstat(ctx context.Context, path string) (fs.FileInfo, error)
	Remove(ctx context.Context, path string) error
	RemoveAll(ctx context.Context, path string) error
	DiskUsage(ctx context.Context, path string) (client.Usage, error)
	SummarizeUsage(ctx context.Context, path string) (*client.UsageSummary, error)
	Seal(ctx context.Context, path string) (client.SealResult, error)
	Unseal(ctx context.Context, path string) error
	ListQuotas(ctx context.Context) ([]client.Quota, error)
	CreateSnapshot(ctx context.Context, path, name string, options client.SnapshotOptions) (client.Snapshot, error)
	DeleteSnapshot(ctx context.Context, path, name string) error
	ListSnapshots(ctx context.Context, path string) ([]client.Snapshot, error)
	DiffSnapshots(ctx context.Context, path, oldName, newName string, report func(client.SnapshotChange) error) error
	RestoreSnapshot(ctx context.Context, path, name, destination string) (client.CopyResult, error)
}

// withFileService is like withClient, but uses a local mount if the user has no credentials.
func (o *globalOptions) withFileService(
	run func(ctx context.Context, cluster fileService, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, connectErr := o.connectClient(command.Context())
		if connectErr == nil {
			defer cluster.Close()
			return run(command.Context(), cluster, arguments)
		}
		lacksCredentials := os.Getenv(config.EnvironmentVariable) == "" || errors.Is(connectErr, fs.ErrPermission)
		if o.configPath != "" || !lacksCredentials {
			return connectErr
		}
		err := run(command.Context(), selfservice.Client{}, arguments)
		if errors.Is(err, selfservice.ErrNoMount) {
			return fmt.Errorf("%w; %w", err, connectErr)
		}
		return err
	}
}
