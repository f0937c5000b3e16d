package main

import (
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/daemon"
)

func init() { registerCommand(groupNodes, newStorageCommand) }

func newStorageCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "storage",
		Short:   "Run a storage node in the foreground",
		Example: "  vulcan storage --config /etc/vulcan/storage.toml",
		Args:    cobra.NoArgs,
		RunE:    options.withConfig(daemon.RunStorage),
	}
}
