package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/tools/transfer"
)

// streamOptions selects the input of a put that copies no local path.
type streamOptions struct {
	script             string
	size               uint64
	hasScript, hasSize bool
}

// addStreamSources lets the put command save stdin or the output of a script, instead of local paths.
func addStreamSources(global *globalOptions, command *cobra.Command) *cobra.Command {
	var stream streamOptions
	flags, checkPaths, putPaths := command.Flags(), command.Args, command.RunE
	flags.StringVar(&stream.script, "command", "", "save the output of this bash `script` if it succeeds")
	flags.Uint64Var(&stream.size, "size", 0, "save stdin or the command's output only if it has this many `bytes`")
	command.Args = func(command *cobra.Command, paths []string) error {
		stream.hasScript, stream.hasSize = flags.Changed("command"), flags.Changed("size")
		if stream.isSelected(paths) {
			return stream.checkArguments(paths)
		}
		return checkPaths(command, paths)
	}
	command.RunE = func(command *cobra.Command, paths []string) error {
		if !stream.isSelected(paths) {
			return putPaths(command, paths)
		}
		result, err := stream.saveInput(command.Context(), global, paths[len(paths)-1])
		if err != nil {
			return err
		}
		return global.printCopyResult("copied", result)
	}
	return command
}

func isStdinSource(paths []string) bool { return len(paths) == 2 && paths[0] == "-" }

func (o streamOptions) isSelected(paths []string) bool {
	return o.hasScript || o.hasSize || isStdinSource(paths)
}

func (o streamOptions) checkArguments(paths []string) error {
	switch {
	case o.hasScript && o.script == "":
		return errors.New("--command is empty")
	case o.hasScript && len(paths) != 1:
		return fmt.Errorf("--command needs only the destination, but there are %d paths", len(paths))
	case !o.hasScript && !isStdinSource(paths):
		return errors.New("--size needs --command or the source -")
	}
	return nil
}

func (o streamOptions) openInput(ctx context.Context) (io.Reader, error) {
	if o.hasScript {
		return transfer.StartProducer(ctx, o.script)
	}
	if info, err := os.Stdin.Stat(); err != nil || info.Mode().IsRegular() || o.hasSize {
		return os.Stdin, err
	}
	return transfer.RelayStdin(ctx)
}

func (o streamOptions) saveInput(
	ctx context.Context, global *globalOptions, destination string,
) (client.CopyResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The relay must already run if a signal arrives during the connection.
	input, err := o.openInput(ctx)
	if err != nil {
		return client.CopyResult{}, err
	}
	if o.hasSize {
		input = transfer.RequireSize(input, o.size)
	}
	cluster, err := global.connectClient(ctx)
	if err != nil {
		return client.CopyResult{}, err
	}
	defer closeClient(ctx, cluster)
	umask := syscall.Umask(0o077)
	syscall.Umask(umask)
	return transfer.PutStream(ctx, cluster, input, destination, 0o644&^os.FileMode(umask))
}
