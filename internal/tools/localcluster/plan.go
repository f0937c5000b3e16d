package localcluster

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	minStorageCount = 3
	maxNodeCount    = 10000
)

// Tier is the nodes of one role.
type Tier struct {
	Count int
	// Hosts receive the nodes in turn. The default is LoopbackHost.
	Hosts []string
}

// Spec is the size of a cluster.
type Spec struct {
	Meta, Storage, Mount Tier
	// Configure, if set, edits the configuration of each new node before it is
	// saved. The administrator's configuration is passed with a zero Node.
	Configure func(Node, *config.File)
}

// AssignRacks returns a Spec.Configure that puts the storage nodes into rackCount failure domains, in turn.
func AssignRacks(rackCount int) func(Node, *config.File) {
	return func(node Node, file *config.File) {
		var index int
		if _, err := fmt.Sscanf(node.Name, string(RoleStorage)+"%d", &index); err == nil {
			file.FailureDomain = fmt.Sprint("rack", index%rackCount)
		}
	}
}

// Create writes the directory of a new cluster and starts nothing. The
// directory must be absent or empty.
func Create(directory string, spec Spec) (*Cluster, error) {
	cluster, err := newCluster(directory)
	if err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(cluster.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty and holds no cluster", cluster.Directory)
	}
	added, err := cluster.assignNodes(spec)
	if err != nil {
		return nil, err
	}
	var adminFile config.File
	for _, node := range cluster.ListNodes(RoleMeta) {
		adminFile.MetaAddresses = append(adminFile.MetaAddresses, node.Address)
	}
	if spec.Configure != nil {
		spec.Configure(Node{}, &adminFile)
	}
	if _, _, err := enrollment.CreateAdministrator(cluster.Directory, adminFile); err != nil {
		return nil, err
	}
	return cluster, cluster.saveNodes(added, spec)
}

// Grow adds the nodes that the cluster lacks for spec, and returns them. It
// starts nothing.
func (c *Cluster) Grow(spec Spec) ([]Node, error) {
	added, err := c.assignNodes(spec)
	if err != nil || len(added) == 0 {
		return nil, err
	}
	return added, c.saveNodes(added, spec)
}

func (c *Cluster) listTakenAddresses() map[string]bool {
	takenAddresses := make(map[string]bool)
	for _, node := range c.Nodes {
		takenAddresses[node.Address] = true
		takenAddresses[strings.Replace(node.MetricsAddress, LoopbackHost, node.Host, 1)] = true
	}
	return takenAddresses
}

func (n *Node) assignAddresses(takenAddresses map[string]bool) error {
	port, portErr := reservePort(n.Host, takenAddresses)
	metricsPort, metricsPortErr := reservePort(n.Host, takenAddresses)
	n.Address, n.MetricsAddress = net.JoinHostPort(n.Host, port), net.JoinHostPort(LoopbackHost, metricsPort)
	return cmp.Or(portErr, metricsPortErr)
}

// assignNodes appends the missing nodes to c.Nodes and returns them.
func (c *Cluster) assignNodes(spec Spec) ([]Node, error) {
	nodes, takenAddresses := slices.Clone(c.Nodes), c.listTakenAddresses()
	for _, tier := range []struct {
		Tier
		role     Role
		minCount int
	}{{spec.Meta, RoleMeta, 1}, {spec.Storage, RoleStorage, minStorageCount}, {spec.Mount, RoleMount, 0}} {
		existingCount := len(c.ListNodes(tier.role))
		if minCount := max(tier.minCount, existingCount); tier.Count < minCount || tier.Count > maxNodeCount {
			return nil, fmt.Errorf("%s count %d is not between %d and %d",
				tier.role, tier.Count, minCount, maxNodeCount)
		}
		for index := existingCount; index < tier.Count; index++ {
			node := Node{Name: fmt.Sprintf("%s%d", tier.role, index), Role: tier.role, Host: LoopbackHost}
			if len(tier.Hosts) > 0 {
				node.Host = tier.Hosts[index%len(tier.Hosts)]
			}
			if err := node.assignAddresses(takenAddresses); err != nil {
				return nil, err
			}
			nodes = append(nodes, node)
		}
	}
	added := nodes[len(c.Nodes):]
	c.Nodes = nodes
	return added, nil
}

var certificateRoles = map[Role]pki.Role{
	RoleMeta: pki.RoleMeta, RoleStorage: pki.RoleStorage, RoleMount: pki.RoleClient, RoleS3: pki.RoleClient,
}

// saveNodes writes the credentials and configuration of nodes, then the manifest.
func (c *Cluster) saveNodes(nodes []Node, spec Spec) error {
	adminFile, err := config.Load(c.GetAdminConfigPath())
	if err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(adminFile.AuthorityFile)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		// Relative paths let the directory be copied to other machines.
		file := config.File{
			MetaAddresses:  adminFile.MetaAddresses,
			FailureDomain:  node.Host,
			MetricsAddress: node.MetricsAddress,
		}
		if node.Role == RoleMount {
			file.Mount.Path, file.Mount.PeerAddress = filepath.Join("..", "mnt", node.Name), node.Address
		} else if node.Role != RoleS3 {
			file.DataDirectory, file.Address = filepath.Join("..", "data", node.Name), node.Address
		}
		if spec.Configure != nil {
			spec.Configure(node, &file)
		}
		member, err := enrollment.NewMember(authority, pki.Principal{
			Name: node.Name, Role: certificateRoles[node.Role],
		}, file)
		if err != nil {
			return err
		}
		if _, err := member.Save(filepath.Dir(c.GetConfigPath(node)), node.Name); err != nil {
			return err
		}
	}
	return c.saveManifest()
}
