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

// tokenRecordTimeout is short, because a token can be created before the cluster runs.
const tokenRecordTimeout = 3 * time.Second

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
			bootstrapID, recordErr := fetchBootstrapID(command.Context(), options)
			token, err := createToken(options, arguments[0], scope, lifetime, bootstrapID)
			if err != nil {
				return err
			}
			text, err := token.Encode()
			if err != nil {
				return err
			}
			name, expiry := token.Identity.Name, token.Identity.GetExpiry()
			result := map[string]any{"name": name, "expiry": expiry, "token": text}
			if recordErr == nil {
				recordErr = recordToken(command.Context(), options, token)
			}
			if recordErr != nil && options.json {
				result["record_error"] = formatError(recordErr)
			} else if recordErr != nil {
				fmt.Fprintf(os.Stderr, "%s is valid, but the cluster has not recorded it: %v\n", name, recordErr)
				fmt.Fprintln(os.Stderr, "Until its storage nodes have registered, a restored cluster refuses "+
					"such a token, and a new one refuses the roles meta and admin.")
			}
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

func fetchBootstrapID(ctx context.Context, options *globalOptions) (bootstrapID string, err error) {
	ctx, cancel := context.WithTimeout(ctx, tokenRecordTimeout)
	defer cancel()
	err = options.useControlClient(ctx, func(control *controlclient.Client) error {
		clusterMap, err := control.RefreshMap(ctx)
		if err == nil {
			bootstrapID = clusterMap.Record().GetBootstrapID()
		}
		return err
	})
	return bootstrapID, err
}

// recordToken puts the token's name into the cluster's certificate list and its creation into the log.
func recordToken(ctx context.Context, options *globalOptions, token *enrollment.Token) error {
	ctx, cancel := context.WithTimeout(ctx, tokenRecordTimeout)
	defer cancel()
	info := pki.CertificateInfo{Principal: token.Identity.Principal, Expiry: token.Identity.GetExpiry()}
	request := &controlpb.RecordNamesRequest{
		Certificates: []*controlpb.CertificateRecord{controlpb.NewCertificateRecord(info)},
	}
	return options.useControlClient(ctx, func(control *controlclient.Client) error {
		_, err := controlclient.Call(ctx, control, controlpb.RecordNames, request)
		return err
	})
}

func createToken(
	options *globalOptions, roleName string, scope *pki.Scope, lifetime time.Duration, bootstrapID string,
) (*enrollment.Token, error) {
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
	return enrollment.NewToken(authority, file.MetaAddresses, role, scope, lifetime, bootstrapID)
}
