package config

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/base/pathname"
)

// S3HealthPath answers without authentication while a gateway serves. It is not a valid bucket name.
const S3HealthPath = "/_health"

const defaultUmask = 0o022

var (
	bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	accessKeyPattern  = regexp.MustCompile(`^[\w.-]{3,128}$`)
	secretKeyPattern  = regexp.MustCompile(`^[!-~]{16,128}$`)
	umaskPattern      = regexp.MustCompile(`^(0?0[0-7]{2})?$`)
)

// S3File is the configuration of vulcan-s3.
type S3File struct {
	// ClusterConfig is the configuration file of a client.
	ClusterConfig      string `toml:"cluster_config"`
	ListenAddress      string `toml:"listen_address"`
	TLSCertificateFile string `toml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `toml:"tls_key_file,omitempty"`
	KeysFile           string `toml:"keys_file"`
	// Buckets maps each name to a directory of the cluster.
	Buckets map[string]string `toml:"buckets"`
}

// S3KeysFile is the contents of S3File.KeysFile.
type S3KeysFile struct {
	Keys []S3Key `toml:"key"`
}

// S3Key is an access key, and the user as whom it acts.
type S3Key struct {
	AccessKey string   `toml:"access_key"`
	SecretKey string   `toml:"secret_key"`
	UID       uint32   `toml:"uid"`
	GID       uint32   `toml:"gid"`
	Groups    []uint32 `toml:"groups,omitempty"`
	// Umask is octal text, because TOML would read the number 22 as decimal.
	Umask string `toml:"umask,omitempty"`
}

// S3Settings is an S3File with the contents of the files that it names.
type S3Settings struct {
	S3File
	// Keys is indexed by access key.
	Keys map[string]S3Key
	// Certificate is nil for plain HTTP.
	Certificate *tls.Certificate
}

// LoadS3 reads and checks the configuration at path. Relative paths start at its directory.
func LoadS3(path string) (*S3Settings, error) {
	path, err := pathname.MakeAbsolute(path)
	if err != nil {
		return nil, err
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	file, err := decodeDocument[S3File](contents, false)
	if err == nil {
		err = cmp.Or(file.checkListener(), file.checkBuckets(), file.resolvePaths(filepath.Dir(path)))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	settings := &S3Settings{S3File: *file}
	if settings.Keys, err = loadS3Keys(file.KeysFile); err != nil {
		return nil, fmt.Errorf("keys_file %s: %w", file.KeysFile, err)
	}
	if file.TLSCertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(file.TLSCertificateFile, file.TLSKeyFile)
		if err != nil {
			return nil, fmt.Errorf("tls_certificate_file %s, tls_key_file %s: %w",
				file.TLSCertificateFile, file.TLSKeyFile, err)
		}
		settings.Certificate = &certificate
	}
	return settings, nil
}

func (f *S3File) checkListener() error {
	if err := CheckAddress("listen_address", f.ListenAddress); err != nil {
		return err
	}
	if (f.TLSCertificateFile == "") != (f.TLSKeyFile == "") {
		return errors.New("only one of tls_certificate_file and tls_key_file is set")
	}
	host, _, _ := net.SplitHostPort(f.ListenAddress)
	if address, _ := netip.ParseAddr(host); f.TLSKeyFile == "" && !address.IsLoopback() {
		return fmt.Errorf("listen_address %q needs tls_certificate_file and tls_key_file; "+
			"plain HTTP is served only on a loopback address, such as 127.0.0.1", f.ListenAddress)
	}
	return nil
}

func (f *S3File) checkBuckets() error {
	if len(f.Buckets) == 0 {
		return errors.New(`the table [buckets] is missing or empty, expected lines such as runs = "/runs"`)
	}
	for _, name := range slices.Sorted(maps.Keys(f.Buckets)) {
		if _, err := netip.ParseAddr(name); err == nil || strings.Contains(name, "..") ||
			!bucketNamePattern.MatchString(name) {
			return fmt.Errorf("buckets has the name %q, expected 3 to 63 lower-case letters, digits, "+
				"and inner hyphens or single dots, and no IP address", name)
		}
		directory := f.Buckets[name]
		if !strings.HasPrefix(directory, "/") || hasInvisibleCharacters(directory) {
			return fmt.Errorf("buckets.%s has %q, expected a path from the root of the cluster, "+
				"in printable characters and without a trailing space", name, directory)
		}
	}
	return f.checkBucketsAreDisjoint()
}

// checkBucketsAreDisjoint refuses two keys for one file, because a client's move between them would delete it.
func (f *S3File) checkBucketsAreDisjoint() error {
	names := slices.Sorted(maps.Keys(f.Buckets))
	getPrefix := func(name string) string { return strings.TrimSuffix(filepath.Clean(f.Buckets[name]), "/") + "/" }
	for _, outer := range names {
		for _, inner := range names {
			if inner != outer && strings.HasPrefix(getPrefix(inner), getPrefix(outer)) {
				return fmt.Errorf("buckets.%s has %q, which is also in buckets.%s (%q), expected separate directories",
					inner, f.Buckets[inner], outer, f.Buckets[outer])
			}
		}
	}
	return nil
}

func (f *S3File) resolvePaths(directory string) error {
	required := []pathField{{"cluster_config", &f.ClusterConfig}, {"keys_file", &f.KeysFile}}
	for _, field := range required {
		if *field.path == "" {
			return fmt.Errorf("%s is missing", field.key)
		}
	}
	for _, field := range append(required,
		pathField{"tls_certificate_file", &f.TLSCertificateFile}, pathField{"tls_key_file", &f.TLSKeyFile}) {
		if err := cmp.Or(field.checkSyntax(), field.makeAbsolute(directory)); err != nil {
			return err
		}
	}
	return nil
}

func loadS3Keys(path string) (map[string]S3Key, error) {
	contents, err := os.ReadFile(path)
	info, statErr := os.Stat(path)
	if err := cmp.Or(err, statErr); err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("the mode is %#o, which gives other users access to the secrets; run chmod 600", mode)
	}
	file, err := decodeDocument[S3KeysFile](contents, true)
	if err != nil {
		return nil, err
	}
	keys := make(map[string]S3Key)
	for index, key := range file.Keys {
		err := key.validate()
		if _, isRepeated := keys[key.AccessKey]; isRepeated {
			err = fmt.Errorf("access_key %q is repeated", key.AccessKey)
		}
		if err != nil {
			return nil, fmt.Errorf("[[key]] number %d: %w", index+1, err)
		}
		keys[key.AccessKey] = key
	}
	return keys, nil
}

func (k S3Key) validate() error {
	switch {
	case !accessKeyPattern.MatchString(k.AccessKey):
		return errors.New("access_key is missing or invalid, expected 3 to 128 letters, digits, '.', '_' or '-'")
	case !secretKeyPattern.MatchString(k.SecretKey):
		return errors.New("secret_key is missing or invalid, expected 16 to 128 ASCII characters without spaces")
	case k.UID == 0 || k.UID == math.MaxUint32:
		return fmt.Errorf("uid is missing or %d, expected a user other than root", k.UID)
	case k.GID == 0 || k.GID == math.MaxUint32:
		return fmt.Errorf("gid is missing or %d, expected a group other than root's", k.GID)
	case !umaskPattern.MatchString(k.Umask):
		return fmt.Errorf(`umask has %q, expected octal digits that leave the owner's rights, such as "027"`, k.Umask)
	}
	return nil
}

// GetUmask returns the permission bits that new files and directories lack.
func (k S3Key) GetUmask() fs.FileMode {
	if umask, err := strconv.ParseUint(k.Umask, 8, 32); err == nil {
		return fs.FileMode(umask)
	}
	return defaultUmask
}
