package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func init() { registerCommand(groupAdmin, newTokenCommand) }

func newTokenCommand(options *globalOptions) *cobra.Command {
	var lifetime time.Duration
	command := &cobra.Command{
		Use:       "token client|storage|meta|admin",
		Short:     "Create an expiring token with which machines join",
		Long:      "Print a secret token that admits any number of machines in one role until it\nexpires or its name is revoked.",
		Example:   "  (umask 077; vulcan token storage --lifetime 2h > storage.token)",
		ValidArgs: []string{"client", "storage", "meta", "admin"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(_ *cobra.Command, arguments []string) error {
			token, err := createToken(options, arguments[0], lifetime)
			if err != nil {
				return err
			}
			text, err := token.Encode()
			if err != nil {
				return err
			}
			name, expiry := token.Identity.Name, token.Identity.GetExpiry()
			return options.printResult(map[string]any{"name": name, "expiry": expiry, "token": text}, func(w io.Writer) {
				fmt.Fprintf(os.Stderr, "%s expires at %s.\n", name, expiry.Format(time.RFC3339))
				fmt.Fprintln(w, text)
			})
		},
	}
	command.Flags().DurationVar(&lifetime, "lifetime", time.Hour, "how long the token is valid")
	return command
}

func createToken(options *globalOptions, roleName string, lifetime time.Duration) (*enrollment.Token, error) {
	role, err := pki.ParseRole(roleName)
	if err != nil {
		return nil, err
	}
	file, err := options.loadConfig()
	if err != nil {
		return nil, err
	}
	if file.AuthorityFile == "" {
		return nil, errors.New("the configuration has no authority_file; use the one that 'vulcan init' wrote")
	}
	authority, err := pki.LoadAuthority(file.AuthorityFile)
	if err != nil {
		return nil, err
	}
	return enrollment.NewToken(authority, file.MetaAddresses, role, lifetime)
}
