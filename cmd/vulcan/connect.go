package main

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/incarnation"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
)

// clientCommand is the body of a command that works on the cluster's files.
type clientCommand func(ctx context.Context, cluster *client.Client, arguments []string) error

// connectClient opens a session whose calls survive a suspension of the command.
func (o *globalOptions) connectClient(ctx context.Context) (*client.Client, error) {
	ctxtime.WatchPauses()
	return client.Connect(ctx, client.Options{ConfigFile: o.configPath})
}

// closeClient ends a command's session once the caps on bytes have admitted its last transfer, or ctx has ended.
// A transfer is charged when it begins, so a loop of short commands would otherwise exceed them.
func closeClient(ctx context.Context, cluster *client.Client) {
	defer cluster.Close()
	_ = clientcore.Get(cluster).WaitForByteDebt(ctx) // An interruption does not undo the command's work.
}

// withClient returns a RunE function that runs command in a session.
func (o *globalOptions) withClient(run clientCommand) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := o.connectClient(command.Context())
		if err != nil {
			return err
		}
		defer closeClient(command.Context(), cluster)
		return run(command.Context(), cluster, arguments)
	}
}

// adminTimeout is how long an administration command waits for a leader, unless
// the configuration sets client.timeout.
const adminTimeout = 15 * time.Second

// useControlClient calls run with a client of the configured cluster's control group.
func (o *globalOptions) useControlClient(ctx context.Context, run func(*controlclient.Client) error) error {
	file, err := o.loadConfig()
	if err != nil {
		return err
	}
	endpoint, err := file.NewEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	selector := incarnation.Selector{Endpoint: endpoint, Addresses: file.MetaAddresses}
	if err := selector.BindCommand(ctx); err != nil {
		return err
	}
	return run(controlclient.New(controlclient.Options{
		MetaAddresses: file.MetaAddresses, Endpoint: endpoint,
		Timeout: cmp.Or(file.Client.Timeout.Duration, adminTimeout),
	}))
}
