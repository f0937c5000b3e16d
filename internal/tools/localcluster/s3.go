package localcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

const (
	s3Command = "vulcan-s3"
	// nobodyID replaces root's uid and gid, which a gateway refuses.
	nobodyID = 65534
)

// S3Access is what a client of the gateway needs.
type S3Access struct {
	Endpoint  string `json:"endpoint"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Bucket    string `json:"bucket"`
	Directory string `json:"directory"`

	key config.S3Key
}

// AddS3 gives the cluster in directory a gateway, unless it has one, with one bucket and a key for the
// calling user. It starts nothing.
func AddS3(directory string) error {
	c, err := Open(directory)
	if err != nil || len(c.ListNodes(RoleS3)) > 0 {
		return err
	}
	if _, err := c.ListHostNodes(LoopbackHost); err != nil {
		return errors.New("--s3 needs a cluster on one machine")
	}
	node := Node{Name: string(RoleS3), Role: RoleS3, Host: LoopbackHost}
	if _, err := c.getS3Arguments(node); err != nil {
		return err
	}
	if err := node.assignAddresses(c.listTakenAddresses()); err != nil {
		return err
	}
	keysName := node.Name + "-keys.toml"
	keys := config.S3KeysFile{Keys: []config.S3Key{{
		AccessKey: rand.Text(), SecretKey: rand.Text(),
		UID: uint32(cmp.Or(os.Geteuid(), nobodyID)), GID: uint32(cmp.Or(os.Getegid(), nobodyID)),
	}}}
	file := config.S3File{
		ClusterConfig: filepath.Base(c.GetConfigPath(node)), ListenAddress: node.Address, KeysFile: keysName,
		Buckets: map[string]string{"vulcan": "/s3"},
	}
	if err := errors.Join(
		saveTOML(filepath.Join(c.Directory, "config", keysName), keys, 0o600),
		saveTOML(c.GetS3ConfigPath(node), file, 0o644),
	); err != nil {
		return err
	}
	c.Nodes = append(c.Nodes, node)
	return c.saveNodes([]Node{node}, Spec{})
}

func saveTOML(path string, document any, permissions fs.FileMode) error {
	contents, err := toml.Marshal(document)
	if err != nil {
		return err
	}
	return durablefile.Write(path, contents, permissions)
}

// GetS3ConfigPath returns the path of a gateway's buckets and listener. GetConfigPath has its credentials.
func (c *Cluster) GetS3ConfigPath(node Node) string {
	return filepath.Join(c.Directory, "config", node.Name+"-gateway.toml")
}

func (c *Cluster) getS3Arguments(node Node) ([]string, error) {
	executable, err := exec.LookPath(filepath.Join(filepath.Dir(c.Executable), s3Command))
	if err != nil {
		if executable, err = exec.LookPath(s3Command); err != nil {
			return nil, fmt.Errorf("%s is neither beside %s nor in PATH; install its package, or run make build-s3",
				s3Command, c.Executable)
		}
	}
	return []string{executable, "--config", c.GetS3ConfigPath(node)}, nil
}

// GetS3Access returns the first bucket and key of the gateway among nodes, or nil if there is none.
func (c *Cluster) GetS3Access(nodes []Node) (*S3Access, error) {
	index := slices.IndexFunc(nodes, func(node Node) bool { return node.Role == RoleS3 })
	if index < 0 {
		return nil, nil
	}
	settings, err := config.LoadS3(c.GetS3ConfigPath(nodes[index]))
	if err != nil || len(settings.Keys) == 0 {
		return nil, err
	}
	key := settings.Keys[slices.Min(slices.Collect(maps.Keys(settings.Keys)))]
	bucket := slices.Min(slices.Collect(maps.Keys(settings.Buckets)))
	return &S3Access{
		Endpoint: "http://" + nodes[index].Address, AccessKey: key.AccessKey, SecretKey: key.SecretKey,
		Bucket: bucket, Directory: settings.Buckets[bucket], key: key,
	}, nil
}

// createS3Directory creates the directory of the bucket for the user of the key, unless it exists.
func (c *Cluster) createS3Directory(ctx context.Context, nodes []Node) error {
	access, err := c.GetS3Access(nodes)
	if access == nil {
		return err
	}
	files, err := client.Connect(ctx,
		client.Options{ConfigFile: c.GetAdminConfigPath(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer files.Close()
	root := files.WithUser(client.User{})
	if err := root.Mkdir(ctx, access.Directory, 0o755); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return root.Chown(ctx, access.Directory, int(access.key.UID), int(access.key.GID))
}

// probeS3 succeeds once the gateway listens, which it does only after it has a session.
func probeS3(ctx context.Context, node Node) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", node.Address)
	if err != nil {
		return err
	}
	return connection.Close()
}
