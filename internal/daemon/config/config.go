// Package config reads and writes the TOML file that configures a process.
// docs/reference/configuration.md describes the keys.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/base/pathname"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// EnvironmentVariable names the configuration file if no path is given.
const EnvironmentVariable = "VULCAN_CONFIG"

// File is a configuration file. A zero value selects the default. A relative
// path is relative to the file's directory.
type File struct {
	MetaAddresses   []string `toml:"meta_addresses"`
	CredentialsFile string   `toml:"credentials_file"`
	// AuthorityFile lets a metadata node issue certificates, and an
	// administrator create join tokens.
	AuthorityFile string `toml:"authority_file,omitempty"`

	// Address is where other processes reach this one.
	Address string `toml:"address,omitempty"`
	// ListenAddress defaults to Address.
	ListenAddress string `toml:"listen_address,omitempty"`
	DataDirectory string `toml:"data_directory,omitempty"`
	// DataDirectories replaces DataDirectory on a storage node with several disks.
	DataDirectories []string   `toml:"data_directories,omitempty"`
	FailureDomain   string     `toml:"failure_domain,omitempty"`
	MetricsAddress  string     `toml:"metrics_address,omitempty"`
	LogLevel        slog.Level `toml:"log_level,omitempty"`

	Meta    Meta    `toml:"meta,omitempty"`
	Storage Storage `toml:"storage,omitempty"`
	Client  Client  `toml:"client,omitempty"`
	Mount   Mount   `toml:"mount,omitempty"`
}

// Load reads and validates the file at path, or at $VULCAN_CONFIG if path is
// empty. The paths in the result are absolute.
func Load(path string) (*File, error) {
	if path == "" {
		if path = os.Getenv(EnvironmentVariable); path == "" {
			return nil, fmt.Errorf("no configuration file: pass --config FILE or set %s", EnvironmentVariable)
		}
	}
	path, err := pathname.MakeAbsolute(path)
	if err != nil {
		return nil, err
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	file, err := parseFile(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, field := range file.listPathFields() {
		if err := field.makeAbsolute(filepath.Dir(path)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return file, nil
}

// ListDataDirectories returns the value of data_directory or of data_directories.
func (f *File) ListDataDirectories() []string {
	if f.DataDirectory != "" {
		return []string{f.DataDirectory}
	}
	return f.DataDirectories
}

// CheckDataDirectories returns an error unless a process of the given role can use data_directories.
func (f *File) CheckDataDirectories(role pki.Role) error {
	if len(f.DataDirectories) > 0 && role != pki.RoleStorage {
		return fmt.Errorf("only a storage node takes several data directories, but the role is %s", role)
	}
	if len(f.DataDirectories) > 0 && f.DataDirectory != "" {
		return errors.New("data_directory and data_directories are both set; move the former into the list")
	}
	for index, directory := range f.DataDirectories {
		isSamePath := func(other string) bool { return filepath.Clean(other) == filepath.Clean(directory) }
		if directory == "" || slices.ContainsFunc(f.DataDirectories[:index], isSamePath) {
			return fmt.Errorf("data_directories has the empty or repeated path %q", directory)
		}
	}
	return nil
}

// CheckFailureDomain returns an error if failure_domain has invisible characters. Two names
// that look equal would then be two domains, and one rack could hold several copies of a block.
func (f *File) CheckFailureDomain() error {
	if name := f.FailureDomain; hasInvisibleCharacters(name) {
		return fmt.Errorf("failure_domain is %q, expected printable characters and no leading or trailing space", name)
	}
	return nil
}

// Validate checks the keys that every role shares.
func (f *File) Validate() error {
	if len(f.MetaAddresses) == 0 {
		return errors.New("meta_addresses is missing or empty")
	}
	if f.CredentialsFile == "" {
		return errors.New("credentials_file is missing")
	}
	var problems []error
	for _, address := range f.MetaAddresses {
		problems = append(problems, CheckAddress("meta_addresses", address))
	}
	for _, optional := range [][2]string{
		{"address", f.Address}, {"listen_address", f.ListenAddress}, {"metrics_address", f.MetricsAddress},
	} {
		if key, address := optional[0], optional[1]; address != "" {
			problems = append(problems, CheckAddress(key, address))
		}
	}
	for _, field := range f.listPathFields() {
		problems = append(problems, field.checkSyntax())
	}
	return errors.Join(problems...)
}

// CheckAddress returns an error that names key unless address is HOST:PORT.
func CheckAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil || port == "" {
		return fmt.Errorf("%s has %q, expected HOST:PORT", key, address)
	}
	return nil
}

// Save writes the file to path atomically.
func (f *File) Save(path string) error {
	contents, err := toml.Marshal(f)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durablefile.Write(path, contents, 0o644)
}

// NewEndpoint loads the credentials and returns an endpoint that presents them.
// The name of the process is Endpoint.Identity.Name.
func (f *File) NewEndpoint() (*rpc.Endpoint, error) {
	identity, err := pki.LoadIdentity(f.CredentialsFile)
	if err != nil {
		return nil, err
	}
	if err := identity.CheckExpiry(time.Now()); err != nil && identity.Role&(pki.RoleMeta|pki.RoleStorage) == 0 {
		// A server keeps trying instead, since its clock is often corrected soon after a boot.
		return nil, err
	}
	stored, err := rpc.ReadStoredIncarnation(f.GetStatePath(".incarnation.json"))
	if err != nil {
		return nil, err
	}
	endpoint := rpc.NewEndpoint(identity)
	endpoint.StoredIncarnation = stored
	return endpoint, nil
}

// GetStatePath returns the path of a file that must outlive the data directory.
func (f *File) GetStatePath(suffix string) string {
	return strings.TrimSuffix(f.CredentialsFile, ".pem") + suffix
}
