package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func init() { registerCommand(groupAdmin, newTokenCommand) }

func newTokenCommand(options *globalOptions) *cobra.Command {
	var (
		lifetime     time.Duration
		isReadOnly   bool
		projectPaths []string
	)
	command := &cobra.Command{
		Use:   "token client|storage|meta|admin",
		Short: "Create an expiring token with which machines join",
		Long: "Print a secret token that admits any number of machines in one role until it\n" +
			"expires or its name is revoked. The scope of a client token passes to its certificates.",
		Example: "  (umask 077; vulcan token storage --lifetime 2h > storage.token)\n" +
			"  (umask 077; vulcan token client --project /runs/novaseq1 > sequencer.token)",
		ValidArgs: []string{"client", "storage", "meta", "admin"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			projects, err := resolveProjects(command.Context(), options, projectPaths)
			if err != nil {
				return err
			}
			scope, err := pki.NewScope(isReadOnly, projects)
			if err != nil {
				return err
			}
			token, err := createToken(command.Context(), options, arguments[0], scope, lifetime)
			if err != nil {
				return err
			}
			text, err := token.Encode()
			if err != nil {
				return err
			}
			name, expiry := token.Identity.Name, token.Identity.GetExpiry()
			result := map[string]any{"name": name, "expiry": expiry, "token": text}
			return options.printResult(result, func(w io.Writer) {
				fmt.Fprintf(os.Stderr, "%s expires at %s.\n", name, expiry.Format(time.RFC3339))
				fmt.Fprintln(w, text)
			})
		},
	}
	command.Flags().DurationVar(&lifetime, "lifetime", time.Hour, "how long the token is valid")
	command.Flags().BoolVar(&isReadOnly, "read-only", false, "admit clients that cannot change files")
	command.Flags().StringArrayVar(&projectPaths, "project", nil,
		"admit clients that can use only this project `directory`; can be repeated")
	return command
}

func resolveProjects(ctx context.Context, options *globalOptions, paths []string) ([]uint64, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	cluster, err := client.Connect(ctx, client.Options{ConfigFile: options.configPath})
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	projects := make([]uint64, len(paths))
	for index, path := range paths {
		projects[index], err = cluster.WithUser(client.User{}).GetProjectID(ctx, path)
		if errors.Is(err, client.ErrNoQuota) {
			return nil, fmt.Errorf("%w; make it a project with 'vulcan quota set DIRECTORY --bytes 0'", err)
		} else if err != nil {
			return nil, err
		}
	}
	return projects, nil
}

// createToken binds a token to the running cluster, and puts its name into the certificate list and its creation
// into the log.
func createToken(
	ctx context.Context, options *globalOptions, roleName string, scope *pki.Scope, lifetime time.Duration,
) (token *enrollment.Token, _ error) {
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
	if err := enrollment.CheckTokenGrant(role, scope, lifetime); err != nil {
		return nil, err
	}
	err = options.useControlClient(ctx, func(control *controlclient.Client) error {
		clusterMap, err := control.RefreshMap(ctx)
		if err != nil {
			return err
		}
		bootstrapID := clusterMap.Record().GetBootstrapID()
		token, err = enrollment.NewToken(authority, file.MetaAddresses, role, scope, lifetime, bootstrapID)
		if err != nil {
			return err
		}
		info := pki.CertificateInfo{Principal: token.Identity.Principal, Expiry: token.Identity.GetExpiry()}
		_, err = controlclient.Call(ctx, control, controlpb.RecordNames, &controlpb.RecordNamesRequest{
			Certificates: []*controlpb.CertificateRecord{controlpb.NewCertificateRecord(info)},
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the metadata nodes must be running to create a token: %w", err)
	}
	return token, nil
}
