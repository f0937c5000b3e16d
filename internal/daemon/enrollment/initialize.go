package enrollment

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// administratorName is the name in the certificate of the administrator who creates the cluster.
const administratorName = "admin"

// ClusterConfigs lists the configuration files of a new cluster.
type ClusterConfigs struct {
	AdminConfig string `json:"admin_config"`
	// MetaConfigs[i] belongs to the i-th metadata address.
	MetaConfigs []string `json:"meta_configs"`
}

// CreateAdministrator creates the authority of a new cluster, and saves it with
// admin.toml in directory.
func CreateAdministrator(directory string, file config.File) (*pki.Authority, string, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, "", err
	}
	administrator, err := NewMember(authority, pki.Principal{Name: administratorName, Role: pki.RoleAdmin}, file)
	if err != nil {
		return nil, "", err
	}
	configPath, err := administrator.Save(directory, "admin")
	return authority, configPath, err
}

// checkInitialMemberAddress returns an error if address is malformed, or can be listened on but not dialed.
func checkInitialMemberAddress(address string) error {
	if err := config.CheckAddress("the metadata address list", address); err != nil {
		return err
	}
	if host, port, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return fmt.Errorf("the metadata address %q needs a host and a port that other machines can reach", address)
	}
	return nil
}

// InitializeCluster creates an authority, an administrator and one subdirectory of
// files per initial metadata node. Those nodes cannot join by token, because
// no process serves yet.
func InitializeCluster(directory string, metaAddresses []string, shardCount int) (ClusterConfigs, error) {
	if len(metaAddresses) == 0 {
		return ClusterConfigs{}, errors.New("no metadata address is given")
	}
	for index, address := range metaAddresses {
		if err := checkInitialMemberAddress(address); err != nil {
			return ClusterConfigs{}, err
		}
		if slices.Contains(metaAddresses[:index], address) {
			return ClusterConfigs{}, fmt.Errorf("metadata address %s is given twice", address)
		}
	}
	authority, adminConfig, err := CreateAdministrator(directory, config.File{MetaAddresses: metaAddresses})
	if err != nil {
		return ClusterConfigs{}, err
	}
	configs := ClusterConfigs{AdminConfig: adminConfig}
	for index, address := range metaAddresses {
		name := fmt.Sprintf("meta%d", index)
		host, _, _ := net.SplitHostPort(address)
		file := applyDefaults(config.File{MetaAddresses: metaAddresses, Address: address}, pki.RoleMeta, host)
		file.Meta.ShardCount = uint16(shardCount)
		member, err := NewMember(authority, pki.Principal{Name: name, Role: pki.RoleMeta}, file)
		if err != nil {
			return ClusterConfigs{}, err
		}
		configPath, err := member.Save(filepath.Join(directory, name), "meta")
		if err != nil {
			return ClusterConfigs{}, err
		}
		configs.MetaConfigs = append(configs.MetaConfigs, configPath)
	}
	return configs, nil
}
