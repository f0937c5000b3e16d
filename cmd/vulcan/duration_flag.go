package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

// durationValue gives a duration flag the syntax of configuration files.
type durationValue struct {
	pflag.Value
}

func (v durationValue) Set(text string) error {
	duration, err := config.ParseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(duration.String())
}

// wrapDurationFlags applies durationValue to the flags of command and its subcommands.
func wrapDurationFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		flag.Value = durationValue{flag.Value}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // The help omits this default.
		}
	})
	for _, subcommand := range command.Commands() {
		wrapDurationFlags(subcommand)
	}
}
