package enrollment

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// roleDefaults lets one machine run one node of each role without conflicts.
var roleDefaults = map[pki.Role]struct {
	// stem names the configuration file and the data directory.
	stem string
	port int
}{
	pki.RoleMeta:    {"meta", 7400},
	pki.RoleStorage: {"storage", 7401},
	pki.RoleClient:  {"mount", 7402},
	pki.RoleAdmin:   {stem: "admin"},
}

const (
	defaultDataRoot  = "/var/lib/vulcan"
	defaultMountPath = "/mnt/vulcan"
	// metricsPortOffset separates a role's default metrics port from its port.
	metricsPortOffset = 10
)

// applyDefaults fills the keys that a process of the given role on host needs.
func applyDefaults(file config.File, role pki.Role, host string) config.File {
	defaults := roleDefaults[role]
	if role == pki.RoleAdmin {
		return file
	}
	file.MetricsAddress = cmp.Or(file.MetricsAddress, "127.0.0.1:"+strconv.Itoa(defaults.port+metricsPortOffset))
	if role == pki.RoleClient {
		file.Mount.Path = cmp.Or(file.Mount.Path, defaultMountPath)
		// A mount's only listener is the one for other mounts.
		file.Mount.PeerAddress, file.Address = file.Address, ""
		return file
	}
	file.Address = cmp.Or(file.Address, net.JoinHostPort(host, strconv.Itoa(defaults.port)))
	// Debian resolves a machine's own name to a loopback address, so a node
	// that is addressed by name listens on every interface.
	if addressHost, port, _ := net.SplitHostPort(file.Address); net.ParseIP(addressHost) == nil {
		file.ListenAddress = ":" + port
	}
	if len(file.ListDataDirectories()) == 0 {
		file.DataDirectory = filepath.Join(defaultDataRoot, defaults.stem)
	}
	file.FailureDomain = cmp.Or(file.FailureDomain, host)
	return file
}

// Join exchanges token for credentials, saves them with a configuration in
// directory, and returns the configuration's path. The private key never leaves
// this machine. name and the empty keys of file default to values derived from
// the host name. If directory has a configuration with expired credentials, Join replaces only those.
func Join(ctx context.Context, token *Token, directory, name string, file config.File) (string, error) {
	host, err := os.Hostname()
	if err != nil {
		return "", err
	}
	role := token.Identity.GrantedRole
	if err := cmp.Or(file.CheckDataDirectories(role), file.CheckFailureDomain()); err != nil {
		return "", err
	}
	stem := roleDefaults[role].stem
	endpoint := rpc.NewEndpoint(token.Identity)
	defer endpoint.Close()
	configPath := filepath.Join(directory, stem+".toml")
	if expired, credentialsPath := findExpiredIdentity(configPath, token); expired != nil {
		if !reflect.ValueOf(file).IsZero() || cmp.Or(name, expired.Name) != expired.Name {
			return "", fmt.Errorf("%s already exists; omit the flags for the name and the settings to replace "+
				"only the expired certificate of %q", configPath, expired.Name)
		}
		identity, _, err := requestIdentity(ctx, endpoint, token.MetaAddresses, expired.Name)
		if err != nil {
			return "", err
		}
		return configPath, pki.Save(credentialsPath, identity)
	}

	file.MetaAddresses = token.MetaAddresses
	member := &Member{Config: applyDefaults(file, role, host)}
	name = cmp.Or(name, host+"-"+stem)
	// The initial administrator who joins again still has the authority's key.
	existing, err := pki.LoadAuthority(filepath.Join(directory, AuthorityFileName))
	if err == nil && existing.HasIssued(token.Identity) && role&(pki.RoleMeta|pki.RoleAdmin) != 0 {
		member.Authority = existing
	}
	identity, response, err := requestIdentity(ctx, endpoint, token.MetaAddresses, name)
	if fserr.Is(err, fserr.Unavailable) && member.Authority != nil && ctx.Err() == nil {
		// The repair of a cluster without a control leader may need these roles.
		identity, err = member.Authority.IssueIdentity(pki.Principal{Name: name, Role: role})
	} else if err == nil && role == pki.RoleMeta {
		member.Authority, err = pki.DecodeAuthority(response.Authority)
	}
	if err != nil {
		return "", err
	}
	member.Identity = identity
	if role == pki.RoleMeta {
		if err := member.copySettings(ctx, response.GetMetaSettings()); err != nil {
			return "", fmt.Errorf("copy the cluster's [meta] section: %w", err)
		}
	}
	return member.Save(directory, stem)
}

// findExpiredIdentity returns the credentials of the configuration at configPath and their path,
// if they have expired and belong to the cluster of token. Otherwise the identity is nil.
func findExpiredIdentity(configPath string, token *Token) (*pki.Identity, string) {
	file, err := config.Load(configPath)
	if err != nil {
		return nil, ""
	}
	identity, err := pki.LoadIdentity(file.CredentialsFile)
	if err != nil || time.Now().Before(identity.GetExpiry()) ||
		identity.GetAuthorityFingerprint() != token.Identity.GetAuthorityFingerprint() {
		return nil, ""
	}
	return identity, file.CredentialsFile
}
