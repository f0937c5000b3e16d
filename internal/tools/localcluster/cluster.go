// Package localcluster runs many nodes on one machine, each as its own process.
// A cluster may span machines: every machine gets a copy of the cluster's
// directory and runs the nodes that are assigned to it.
//
// The directory holds:
//
//	cluster.json      the nodes and their hosts
//	admin.toml        the administrator's configuration
//	config/NAME.toml  each node's configuration and credentials
//	data/NAME         each node's state
//	mnt/NAME          each mount point
//	logs/NAME.log     each node's output
//	run/NAME.pid      locked for as long as the node runs
package localcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/base/pathname"
)

// LoopbackHost is the host of every node in a single-machine cluster.
const LoopbackHost = "127.0.0.1"

const manifestVersion = 1

// Role is the command that a node runs.
type Role string

// The roles of nodes.
const (
	RoleMeta    Role = "meta"
	RoleStorage Role = "storage"
	RoleMount   Role = "mount"
	RoleS3      Role = "s3"
)

// Node is one process of a cluster.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	Host string `json:"host"`
	// Address is where other processes reach the node.
	Address string `json:"address"`
	// MetricsAddress is on the loopback interface of the node's host.
	MetricsAddress string `json:"metrics_address"`
}

type manifest struct {
	Version int    `json:"version"`
	Nodes   []Node `json:"nodes"`
}

// Cluster is a cluster's directory.
type Cluster struct {
	// Directory is absolute.
	Directory string
	Nodes     []Node
	// Executable is the vulcan binary. It defaults to the running one.
	Executable string
	// MountExecutable, if set, replaces Executable for mounts.
	MountExecutable string
	// GetCommandPrefix, if set, returns a command that execs a node's command
	// line, such as nsenter with the network namespace of the node's host.
	GetCommandPrefix func(Node) []string
}

func newCluster(directory string) (*Cluster, error) {
	directory, err := pathname.MakeAbsolute(directory)
	if err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	return &Cluster{Directory: directory, Executable: executable}, err
}

// Open returns the cluster in directory. The error wraps fs.ErrNotExist if
// there is none.
func Open(directory string) (*Cluster, error) {
	cluster, err := newCluster(directory)
	if err != nil {
		return nil, err
	}
	contents, err := os.ReadFile(cluster.getManifestPath())
	if err != nil {
		return nil, fmt.Errorf("no cluster in %s: %w", cluster.Directory, err)
	}
	var saved manifest
	if err := json.Unmarshal(contents, &saved); err != nil {
		return nil, fmt.Errorf("parse %s: %w", cluster.getManifestPath(), err)
	}
	if saved.Version != manifestVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d",
			cluster.getManifestPath(), saved.Version, manifestVersion)
	}
	cluster.Nodes = saved.Nodes
	return cluster, nil
}

func (c *Cluster) saveManifest() error {
	contents, err := json.MarshalIndent(manifest{Version: manifestVersion, Nodes: c.Nodes}, "", "  ")
	if err != nil {
		return err
	}
	return durablefile.Write(c.getManifestPath(), contents, 0o644)
}

// ListNodes returns the nodes of one role, in the order of their names' numbers.
func (c *Cluster) ListNodes(role Role) []Node {
	return filterNodes(c.Nodes, func(node Node) bool { return node.Role == role })
}

// ListHostNodes returns the nodes that are assigned to host.
func (c *Cluster) ListHostNodes(host string) ([]Node, error) {
	nodes := filterNodes(c.Nodes, func(node Node) bool { return node.Host == host })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("the cluster in %s has no node on host %q; select a host with --host", c.Directory, host)
	}
	return nodes, nil
}

// ListMountPaths returns the mount points of the mounts among nodes.
func (c *Cluster) ListMountPaths(nodes []Node) []string {
	paths := []string{}
	for _, node := range nodes {
		if node.Role == RoleMount {
			paths = append(paths, c.GetMountPath(node))
		}
	}
	return paths
}

func filterNodes(nodes []Node, isIncluded func(Node) bool) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return !isIncluded(node) })
}

// GetAdminConfigPath returns the path of the administrator's configuration.
func (c *Cluster) GetAdminConfigPath() string {
	return filepath.Join(c.Directory, "admin.toml")
}

// GetConfigPath returns the path of a node's configuration.
func (c *Cluster) GetConfigPath(node Node) string {
	return filepath.Join(c.Directory, "config", node.Name+".toml")
}

// GetDataDirectory returns the directory that holds only a node's state.
func (c *Cluster) GetDataDirectory(node Node) string {
	return filepath.Join(c.Directory, "data", node.Name)
}

// GetMountPath returns a node's mount point, or "" if it is not a mount.
func (c *Cluster) GetMountPath(node Node) string {
	if node.Role != RoleMount {
		return ""
	}
	return filepath.Join(c.Directory, "mnt", node.Name)
}

// GetLogPath returns the file that receives a node's output.
func (c *Cluster) GetLogPath(node Node) string {
	return filepath.Join(c.Directory, "logs", node.Name+".log")
}

func (c *Cluster) getPIDPath(node Node) string {
	return filepath.Join(c.Directory, "run", node.Name+".pid")
}

func (c *Cluster) getManifestPath() string {
	return filepath.Join(c.Directory, "cluster.json")
}
