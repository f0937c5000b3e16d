package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func init() { registerCommand(groupFiles, newSharedCommand) }

func newSharedCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "shared",
		Short: "Mark directories whose files behave as on a local disk",
		Long: `Below a shared directory, all opens of a file on one mount see each other's
changes immediately, and one mount at a time may write that file. DIRECTORY is a
local path inside a mount. Its owner needs no credentials.`,
		Example: "  vulcan shared set /mnt/vulcan/runs/42/matrices",
	}
	addSubcommand := func(name, description string, change func(directory string) error) {
		command.AddCommand(&cobra.Command{
			Use: name + " DIRECTORY", Short: description, Args: cobra.ExactArgs(1),
			Example: "  vulcan shared " + name + " /mnt/vulcan/runs/42/matrices",
			RunE: func(_ *cobra.Command, arguments []string) error {
				return runSharedCommand(global, arguments[0], change)
			},
		})
	}
	addSubcommand("set", "Mark a directory as shared", func(directory string) error {
		return unix.Setxattr(directory, namespacepb.SharedDirectoryXattr, []byte("1"), 0)
	})
	addSubcommand("show", "Print whether a directory is shared, and by which mark", func(string) error { return nil })
	addSubcommand("remove", "Remove the mark of a directory", func(directory string) error {
		return unix.Removexattr(directory, namespacepb.SharedDirectoryXattr)
	})
	return command
}

// runSharedCommand applies change to the directory at path, and prints the mark that then holds for it.
func runSharedCommand(global *globalOptions, path string, change func(directory string) error) error {
	directory, err := resolveMountedDirectory(path)
	if err != nil {
		return err
	}
	switch err := change(directory); {
	case errors.Is(err, unix.EPERM):
		return fmt.Errorf("only the owner of %s can change its mark: %w", path, err)
	case errors.Is(err, unix.ENODATA):
		return fmt.Errorf("%s has no mark of its own; 'vulcan shared show' names an inherited one", path)
	case err != nil:
		return fmt.Errorf("change the mark of %s: %w", path, err)
	}
	marked, err := findMarkedAncestor(directory)
	if err != nil {
		return err
	}
	result := map[string]any{"path": directory, "is_shared": marked != "", "marked_directory": marked}
	return global.printResult(result, func(output io.Writer) {
		if marked == "" {
			fmt.Fprintf(output, "%s is not shared\n", directory)
		} else {
			fmt.Fprintf(output, "%s is shared by the mark of %s\n", directory, marked)
		}
	})
}

// resolveMountedDirectory returns the absolute path, without symbolic links, of a directory in a Vulcan mount.
func resolveMountedDirectory(path string) (string, error) {
	file, err := os.OpenFile(path, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	directory, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
	if err == nil && !isInVulcanMount(directory) {
		err = fmt.Errorf("%s is not in a Vulcan mount", path)
	}
	return directory, err
}

// findMarkedAncestor returns the nearest marked directory at or above directory in its mount, or "".
func findMarkedAncestor(directory string) (string, error) {
	for child := ""; directory != child && isInVulcanMount(directory); {
		if _, err := unix.Getxattr(directory, namespacepb.SharedDirectoryXattr, nil); err == nil {
			return directory, nil
		} else if !errors.Is(err, unix.ENODATA) {
			return "", fmt.Errorf("read the mark of %s: %w", directory, err)
		}
		child, directory = directory, filepath.Dir(directory)
	}
	return "", nil
}

func isInVulcanMount(directory string) bool {
	var status unix.Stat_t
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse.vulcan"))
	return err == nil && unix.Stat(directory, &status) == nil &&
		slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
			return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == status.Dev
		})
}
