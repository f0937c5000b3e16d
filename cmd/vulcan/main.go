// Vulcan is the one binary of the file system: its nodes, its mount and its
// administration commands.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/workerpool"
)

// The exit codes, which the root command's help lists.
const (
	exitFailure   = 1
	exitUsage     = 2
	exitOmitted   = 3
	exitUnhealthy = 10
	exitCancelled = 130
)

// exitError gives an error another exit code than exitFailure.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process immediately.
	workerpool.EnableReuse()
	os.Exit(runCommandLine(ctx, os.Args[1:]))
}

func runCommandLine(ctx context.Context, arguments []string) int {
	options := new(globalOptions)
	root := newRootCommand(options)
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	code := exitFailure
	if specific, ok := errors.AsType[exitError](err); ok {
		code = specific.code
	}
	switch {
	case !options.isCommandStarted:
		code, err = exitUsage, fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
		options.json = options.json || hasJSONFlag(arguments)
	case ctx.Err() != nil:
		code = exitCancelled
	}
	if options.json {
		_ = json.NewEncoder(os.Stderr).Encode(map[string]any{"error": formatError(err), "code": code})
	} else {
		fmt.Fprintln(os.Stderr, "vulcan:", formatError(err))
	}
	return code
}

// hasJSONFlag finds the flag in an invalid command line, whose parsing may have stopped before it.
func hasJSONFlag(arguments []string) bool {
	if end := slices.Index(arguments, "--"); end >= 0 {
		arguments = arguments[:end]
	}
	return slices.Contains(arguments, "--json") || slices.Contains(arguments, "--json=true")
}
