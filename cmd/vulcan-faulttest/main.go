// Vulcan-faulttest checks Vulcan's promises while nodes fail under load.
// docs/internals/fault-harness.md describes the scenarios and how to record on many machines.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process immediately.
	root := &cobra.Command{
		Use:          "vulcan-faulttest",
		Short:        "Check Vulcan's promises while nodes fail under load",
		SilenceUsage: true,
	}
	root.AddCommand(newRunCommand(), newRecordCommand(), newAuditCommand(), newCheckCommand(), newOverlayCommand())
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}
