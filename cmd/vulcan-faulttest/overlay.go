package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
)

func newOverlayCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "overlay DIRECTORY",
		Short:   "Write the build overlay that the clock faults need, and print the flag for go build",
		Example: `  go build "$(bin/vulcan-faulttest overlay bin)" -o bin/vulcan-test ./cmd/vulcan`,
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			directory, err := filepath.Abs(arguments[0])
			if err != nil {
				return err
			}
			buildFlag, err := clockoffset.WriteOverlay(directory)
			if err == nil {
				fmt.Println(buildFlag)
			}
			return err
		},
	}
}
