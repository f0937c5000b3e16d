package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func init() { registerCommand(groupLocal, newClusterCommand) }

type clusterOptions struct {
	*globalOptions
	directory string
	host      string
	spec      localcluster.Spec
}

func newClusterCommand(global *globalOptions) *cobra.Command {
	options := &clusterOptions{globalOptions: global}
	command := newParentCommand("cluster", "Run many nodes on one machine, or on each of several",
		options.newUpCommand(), options.newProcessListCommand(), options.newDownCommand(), options.newPlanCommand())
	command.PersistentFlags().StringVar(&options.directory, "dir", "", "the cluster's `directory`")
	command.PersistentFlags().StringVar(&options.host, "host", localcluster.LoopbackHost,
		"this machine's `name` in a planned cluster")
	cobra.CheckErr(command.MarkPersistentFlagRequired("dir"))
	return command
}

func (o *clusterOptions) addCountFlags(command *cobra.Command) {
	command.Flags().IntVar(&o.spec.Meta.Count, "meta", 3, "number of metadata nodes")
	command.Flags().IntVar(&o.spec.Storage.Count, "storage", 6, "number of storage nodes")
	command.Flags().IntVar(&o.spec.Mount.Count, "mounts", 4, "number of mounts")
	command.Flags().Func("storage-domains", "`count` of failure domains for new storage nodes (default one per host)",
		func(text string) error {
			count, err := strconv.Atoi(text)
			if err != nil || count < 1 {
				return errors.New("expected a number above 0")
			}
			o.spec.Configure = localcluster.AssignRacks(count)
			return nil
		})
}

// openCluster returns the cluster and its nodes on this machine.
func (o *clusterOptions) openCluster() (*localcluster.Cluster, []localcluster.Node, error) {
	cluster, err := localcluster.Open(o.directory)
	if err != nil {
		return nil, nil, err
	}
	nodes, err := cluster.ListHostNodes(o.host)
	return cluster, nodes, err
}

// createOrGrowCluster applies the counts. An existing cluster keeps those that
// the command line does not give.
func (o *clusterOptions) createOrGrowCluster(command *cobra.Command) error {
	cluster, err := localcluster.Open(o.directory)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = localcluster.Create(o.directory, o.spec)
		return err
	}
	if err != nil {
		return err
	}
	keepCount := func(flag string, tier *localcluster.Tier, role localcluster.Role) {
		if !command.Flags().Changed(flag) {
			tier.Count = len(cluster.ListNodes(role))
		}
	}
	keepCount("meta", &o.spec.Meta, localcluster.RoleMeta)
	keepCount("storage", &o.spec.Storage, localcluster.RoleStorage)
	keepCount("mounts", &o.spec.Mount, localcluster.RoleMount)
	_, err = cluster.Grow(o.spec)
	return err
}

func (o *clusterOptions) newUpCommand() *cobra.Command {
	var timeout time.Duration
	var needsS3 bool
	command := &cobra.Command{
		Use:   "up --dir DIRECTORY",
		Short: "Start a cluster, or restart the nodes that are not running",
		Long: `Start one process per node and mount, and return when all serve. In an existing
directory, restart what is not running, on the data found there; a higher count
adds nodes. The last line of stdout is the comma-separated mount paths.`,
		Example: "  vulcan cluster up --dir /var/tmp/vulcan --mounts 8",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := o.createOrGrowCluster(command); err != nil {
				return err
			}
			if needsS3 {
				if err := localcluster.AddS3(o.directory); err != nil {
					return err
				}
			}
			cluster, nodes, err := o.openCluster()
			if err != nil {
				return err
			}
			mountPaths := cluster.ListMountPaths(nodes)
			if err := lifecycle.CheckSupport(); err != nil && len(mountPaths) > 0 {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := cluster.Up(ctx, nodes); err != nil {
				return err
			}
			return o.printRunningCluster(cluster, nodes)
		},
	}
	o.addCountFlags(command)
	command.Flags().BoolVar(&needsS3, "s3", false, "add an S3 gateway, and print its endpoint and a key")
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for the nodes to serve")
	return command
}

func (o *clusterOptions) printRunningCluster(cluster *localcluster.Cluster, nodes []localcluster.Node) error {
	access, err := cluster.GetS3Access(nodes)
	if err != nil {
		return err
	}
	mountPaths := cluster.ListMountPaths(nodes)
	result := map[string]any{"config": cluster.GetAdminConfigPath(), "mounts": mountPaths}
	if access != nil {
		result["s3"] = access
	}
	return o.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "%d processes serve. Configuration: %s\n", len(nodes), cluster.GetAdminConfigPath())
		if access != nil {
			fmt.Fprintf(w, "The S3 bucket %s is the directory %s. To use it:\n", access.Bucket, access.Directory)
			fmt.Fprintf(w, "export AWS_ENDPOINT_URL=%s AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s\n",
				access.Endpoint, access.AccessKey, access.SecretKey)
		}
		fmt.Fprintln(w, strings.Join(mountPaths, ","))
	})
}

func (o *clusterOptions) newProcessListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "ps --dir DIRECTORY",
		Short:   "List the processes; pid 0 is a node that is not running",
		Example: "  vulcan cluster ps --dir /var/tmp/vulcan --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, nodes, err := o.openCluster()
			if err != nil {
				return err
			}
			processes, err := cluster.ListProcesses(nodes)
			if err != nil {
				return err
			}
			return o.printResult(processes, func(w io.Writer) {
				table := newTableWriter(w)
				fmt.Fprintln(table, "NAME\tPID\tADDRESS\tMETRICS\tMOUNT")
				for _, p := range processes {
					fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", p.Name, p.PID, p.Address, p.MetricsAddress, p.MountPath)
				}
				table.Flush()
			})
		},
	}
}

func (o *clusterOptions) newDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "down --dir DIRECTORY",
		Short:   "Unmount and stop the processes, and keep the data",
		Example: "  vulcan cluster down --dir /var/tmp/vulcan",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, nodes, err := o.openCluster()
			if err != nil {
				return err
			}
			return cluster.Down(nodes)
		},
	}
}

func (o *clusterOptions) newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan --dir DIRECTORY --meta-hosts HOSTS --storage-hosts HOSTS --mount-hosts HOSTS",
		Short: "Write the directory of a test cluster that spans machines",
		Long: `Assign nodes to hosts in turn and write their configuration. Copy the directory
to every host, and run 'vulcan cluster up --host NAME' on all of them at once.
Nodes on one host share a failure domain. The directory holds every key, so use
'vulcan init' and 'vulcan join' for production.`,
		Example: "  vulcan cluster plan --dir plan --meta-hosts a,b,c --storage 12 --storage-hosts d,e,f " +
			"--mounts 8 --mount-hosts g,h",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return o.createOrGrowCluster(command) },
	}
	o.addCountFlags(command)
	command.Flags().StringSliceVar(&o.spec.Meta.Hosts, "meta-hosts", nil, "`hosts` of the metadata nodes")
	command.Flags().StringSliceVar(&o.spec.Storage.Hosts, "storage-hosts", nil, "`hosts` of the storage nodes")
	command.Flags().StringSliceVar(&o.spec.Mount.Hosts, "mount-hosts", nil, "`hosts` of the mounts")
	for _, flag := range []string{"meta-hosts", "storage-hosts", "mount-hosts"} {
		cobra.CheckErr(command.MarkFlagRequired(flag))
	}
	return command
}
