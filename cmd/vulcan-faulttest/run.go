package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

func newRunCommand() *cobra.Command {
	options := faulttest.Options{Output: os.Stdout}
	command := &cobra.Command{
		Use:   "run SCENARIO --dir DIRECTORY",
		Short: "Start a private cluster on this machine, break it and check the result",
		Long: "Start a private cluster on this machine, break it and check the result.\n" +
			"The logs, data and histories stay in the directory.\n\nScenarios: " +
			strings.Join(faulttest.ListScenarios(), ", "),
		Example:   "  vulcan-faulttest run random --vulcan bin/vulcan --dir /var/tmp/faults --duration 10m",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: faulttest.ListScenarios(),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !testbed.IsInSandbox() {
				exitCode, err := testbed.RunInSandbox()
				if exitCode != 0 {
					return fmt.Errorf("scenario %s failed; see %s",
						arguments[0], filepath.Join(options.Directory, "logs"))
				}
				return err
			}
			err := errors.Join(resolveExecutable(&options.Executable), resolveExecutable(&options.OldExecutable))
			if err != nil {
				return err
			}
			return faulttest.Run(command.Context(), arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "new `directory` for the cluster and the histories")
	flags.StringVar(&options.Executable, "vulcan", "vulcan", "`path` of the binary under test")
	flags.StringVar(&options.OldExecutable, "old-vulcan", "", "upgrade: `path` of the earlier release's binary")
	flags.IntVar(&options.MetaCount, "meta", 3, "number of metadata nodes")
	flags.IntVar(&options.StorageCount, "storage", 6, "number of storage nodes")
	flags.IntVar(&options.MountCount, "mounts", 4, "number of mounts")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the faults (default random)")
	flags.DurationVar(&options.Duration, "duration", time.Minute,
		"random, churn, repeated waves: time under load; with 0, random injects each fault once")
	flags.Float64Var(&options.Scale, "scale", 1, "wave, churn: scale of the benchmark")
	flags.StringSliceVar(&options.Faults, "faults", nil,
		"random: any of "+strings.Join(faulttest.ListFaults(), ", ")+
			" (default those that need neither loop devices nor the clock overlay)")
	flags.DurationVar(&options.Retention, "retention", 0,
		"random: keep history for this long, and check that it can be restored")
	flags.StringSliceVar(&options.Classes, "classes", nil, "random: classes of objects in the load (default all)")
	flags.DurationVar(&options.MaxStall, "max-stall", 0,
		"wave, random with tolerated faults: fail if a call takes longer")
	_ = command.MarkFlagRequired("dir") // The flag exists.
	return command
}

// resolveExecutable replaces a program's name, unless it is empty, with its absolute path.
func resolveExecutable(name *string) error {
	if *name == "" {
		return nil
	}
	path, err := exec.LookPath(*name)
	if err == nil {
		*name, err = filepath.Abs(path)
	}
	return err
}
