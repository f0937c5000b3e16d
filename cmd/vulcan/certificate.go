package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func init() {
	registerCommand(groupAdmin, func(options *globalOptions) *cobra.Command {
		return newParentCommand("certificate", "List, renew and revoke certificates",
			newCertificateListCommand(options), newRenewCommand(options), newRevokeCommand(options))
	})
}

func newRenewCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "renew",
		Short: "Replace the key and certificate of the configuration",
		Long: `Replace the configuration's key and certificate with ones that are valid for a
year. Running nodes and mounts do this by themselves. An expired certificate is
replaced without the cluster, if the configuration has an authority_file.`,
		Example: "  vulcan certificate renew --config ~/vulcan/admin.toml",
		Args:    cobra.NoArgs,
		RunE: options.withConfig(func(ctx context.Context, file *config.File) error {
			identity, err := pki.LoadIdentity(file.CredentialsFile)
			if err != nil {
				return err
			}
			endpoint := rpc.NewEndpoint(identity)
			defer endpoint.Close()
			if err := enrollment.Renew(ctx, endpoint, file); err != nil {
				return err
			}
			name, expiry := endpoint.Identity.Name, endpoint.Identity.GetExpiry()
			return options.printResult(map[string]any{"name": name, "expiry": expiry}, func(w io.Writer) {
				fmt.Fprintf(w, "The certificate of %s is valid until %s.\n", name, expiry.Format(time.DateOnly))
			})
		}),
	}
}

func newRevokeCommand(options *globalOptions) *cobra.Command {
	var isConfirmed, isForced bool
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Refuse the certificates of a node, client, administrator or token permanently",
		Long: `Make every process refuse all certificates with the given name, on established
connections too. This cannot be undone: the machine must join under a new name.
Without --yes, the command only reports what it would revoke. A name that the cluster
has never seen is an error, unless --force is given.`,
		Example: "  vulcan certificate revoke compute17-mount --yes",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, name := command.Context(), arguments[0]
			return options.useControlClient(command.Context(), func(client *controlclient.Client) error {
				status, err := controlclient.Call(ctx, client, controlpb.GetStatus, &controlpb.GetStatusRequest{})
				if err == nil {
					request := &controlpb.RevokeNameRequest{Name: name, MustBeKnown: !isForced, IsDryRun: !isConfirmed}
					err = revokeName(ctx, client, request)
				}
				if err != nil {
					return err
				}
				isNode := slices.ContainsFunc(slices.Concat(status.MetadataNodes, status.StorageNodes),
					func(node *controlpb.NodeStatus) bool { return node.Name == name })
				return options.printResult(map[string]any{"name": name, "is_node": isNode, "is_revoked": isConfirmed},
					func(w io.Writer) {
						writeRevocation(w, name, isNode, isConfirmed)
					})
			})
		},
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "revoke instead of reporting")
	command.Flags().BoolVar(&isForced, "force", false, "accept a name that the cluster has not seen")
	return command
}

func revokeName(ctx context.Context, client *controlclient.Client, request *controlpb.RevokeNameRequest) error {
	if _, err := client.RefreshMap(ctx); err != nil {
		return err
	}
	_, err := controlclient.Call(ctx, client, controlpb.RevokeName, request)
	if fserr.Is(err, fserr.NotFound) {
		return fmt.Errorf("%w; check the spelling, or pass --force for a token or certificate that was never used", err)
	}
	return err
}

func writeRevocation(w io.Writer, name string, isNode, isRevoked bool) {
	if isNode {
		fmt.Fprintf(w, "%q is a node of the cluster: once revoked, it counts as failed until 'vulcan node remove'.\n",
			name)
	}
	if isRevoked {
		fmt.Fprintf(w, "The certificates of %q are revoked.\n", name)
	} else {
		fmt.Fprintf(w, "Nothing was changed. Pass --yes to revoke the certificates of %q permanently.\n", name)
	}
}
