package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/daemon"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

func init() { registerCommand(groupNodes, newMountCommand) }

func newMountCommand(options *globalOptions) *cobra.Command {
	var (
		flagValues   config.Mount
		mountOptions daemon.MountOptions
		isBackground bool
	)
	command := &cobra.Command{
		Use:   "mount [PATH]",
		Short: "Mount the file system, in the foreground",
		Long: `Mount the file system at PATH, or at the configuration's mount.path, and serve
it until it is unmounted. The flags add to the configuration's [mount] section.

SIGINT (Ctrl-C) unmounts. After SIGTERM, PATH gives ENOTCONN until the next start
or umount, so that no job saves to the local disk beneath it. In both cases, files
that are open keep working until they are closed.`,
		Example: "  vulcan mount --config /etc/vulcan/mount.toml\n" +
			"  vulcan mount --background --read-only --subdirectory /references /mnt/references",
		Args: cobra.MaximumNArgs(1),
	}
	command.RunE = options.withConfig(func(ctx context.Context, file *config.File) error {
		if isBackground && !daemon.IsBackgroundChild() {
			return daemon.StartInBackground(ctx)
		}
		section := &file.Mount
		section.Path = cmp.Or(command.Flags().Arg(0), section.Path)
		section.Subdirectory = cmp.Or(flagValues.Subdirectory, section.Subdirectory)
		section.ReadOnly = section.ReadOnly || flagValues.ReadOnly
		section.RootSquash = section.RootSquash || flagValues.RootSquash
		section.AllowSetID = section.AllowSetID || flagValues.AllowSetID
		section.AllowDevices = section.AllowDevices || flagValues.AllowDevices
		section.NoExec = section.NoExec || flagValues.NoExec
		section.NoAccessTimes = section.NoAccessTimes || flagValues.NoAccessTimes
		return daemon.RunMount(ctx, file, mountOptions)
	})
	flags := command.Flags()
	flags.BoolVar(&isBackground, "background", false, "return once the file system is mounted")
	flags.BoolVar(&mountOptions.ReplacesRunningMount, "replace", false,
		"replace the running mount at PATH, which serves its jobs until they end (needs root)")
	flags.BoolVar(&mountOptions.IsPathImmutable, "immutable-mount-point", false,
		"run chattr +i on the local directory, so that root's jobs cannot save there after an unmount")
	flags.StringVar(&flagValues.Subdirectory, "subdirectory", "", "mount only this `directory` of the namespace")
	flags.BoolVar(&flagValues.ReadOnly, "read-only", false, "refuse writes")
	flags.BoolVar(&flagValues.RootSquash, "root-squash", false, "give root the permissions of user 65534")
	flags.BoolVar(&flagValues.AllowSetID, "allow-suid", false, "honour setuid and setgid programs")
	flags.BoolVar(&flagValues.AllowDevices, "allow-devices", false, "honour device files")
	flags.BoolVar(&flagValues.NoExec, "no-exec", false, "refuse to execute programs")
	flags.BoolVar(&flagValues.NoAccessTimes, "no-atime", false, "leave atimes unchanged by reads")
	return command
}
