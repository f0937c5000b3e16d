package main

import (
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/daemon"
)

func init() { registerCommand(groupNodes, newMetaCommand) }

func newMetaCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "meta",
		Short:   "Run a metadata node in the foreground",
		Example: "  vulcan meta --config /etc/vulcan/meta.toml",
		Args:    cobra.NoArgs,
		RunE:    options.withConfig(daemon.RunMeta),
	}
}
