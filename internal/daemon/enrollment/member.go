// Package enrollment gives machines their credentials and configuration: it
// bootstraps a cluster, admits members by join token and renews certificates.
package enrollment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// AuthorityFileName is the file of the authority's key beside a configuration.
const AuthorityFileName = "authority.pem"

// Member is everything that one process needs to take part in a cluster.
type Member struct {
	Config   config.File
	Identity *pki.Identity
	// Authority is set for metadata nodes and the initial administrator.
	Authority *pki.Authority
}

// NewMember issues credentials with the authority's key at hand.
func NewMember(authority *pki.Authority, principal pki.Principal, file config.File) (*Member, error) {
	identity, err := authority.IssueIdentity(principal)
	if err != nil {
		return nil, err
	}
	member := &Member{Config: file, Identity: identity}
	if principal.Role&(pki.RoleMeta|pki.RoleAdmin) != 0 {
		member.Authority = authority
	}
	return member, nil
}

// Save writes STEM.pem, then STEM.toml, into directory, and returns the path of
// the latter. It refuses to replace a configuration or another authority.
func (m *Member) Save(directory, stem string) (string, error) {
	configPath := filepath.Join(directory, stem+".toml")
	if _, err := os.Lstat(configPath); err == nil {
		return "", fmt.Errorf("%s already exists; remove it to replace its credentials", configPath)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	file := m.Config
	file.CredentialsFile = stem + ".pem"
	if err := file.Validate(); err != nil {
		return "", err
	}
	// An earlier configuration may have inherited other settings.
	if err := os.RemoveAll(filepath.Join(directory, file.GetStatePath(inheritedSettingsSuffix))); err != nil {
		return "", err
	}
	if m.Authority != nil {
		file.AuthorityFile = AuthorityFileName
		if err := saveAuthority(filepath.Join(directory, AuthorityFileName), m.Authority); err != nil {
			return "", err
		}
	}
	if err := pki.Save(filepath.Join(directory, file.CredentialsFile), m.Identity); err != nil {
		return "", err
	}
	return configPath, file.Save(configPath)
}

func saveAuthority(path string, authority *pki.Authority) error {
	existing, err := pki.LoadAuthority(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return pki.Save(path, authority)
	case err == nil && !existing.Equal(authority):
		return fmt.Errorf("%s holds the authority of another cluster", path)
	default:
		return err
	}
}
