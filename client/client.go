// Package client reads and writes a Vulcan file system without a mount. Its
// functions follow package os, with a context as the first parameter.
//
// Paths are slash-separated and start at the root of the file system, with or
// without a leading slash. So do the absolute targets of symbolic links. No
// umask is applied to modes.
//
// Namespace operations are linearizable. A file opened for reading keeps the
// version that it opened. A file opened for writing is a private working copy,
// which Sync and Close save as a whole new version: check their errors.
//
// Errors are *fs.PathError or *os.LinkError values around a syscall.Errno,
// ErrUnavailable, or the description of a failure in the cluster.
package client

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/incarnation"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrUnavailable means that too few nodes answered before the timeout or the
// end of the context. A change that fails with it may still take effect.
var ErrUnavailable = treeclient.ErrUnavailable

const defaultParallelism = 32

// Options configures a Client. The zero value is valid.
type Options struct {
	// ConfigFile names the cluster and the credentials. The default is $VULCAN_CONFIG.
	ConfigFile string
	// Timeout is how long a call waits for unavailable nodes. The default is
	// the configuration's, or 60 s.
	Timeout time.Duration
	// Parallelism bounds the concurrent calls of one operation on a tree, such
	// as RemoveAll or Clone. The default is 32.
	Parallelism int
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Registerer, if set, receives the client's metrics.
	Registerer prometheus.Registerer
}

// User is the identity that owns new files and is checked against permissions.
type User struct {
	UID, GID uint32
	Groups   []uint32
}

// Client is a session with a cluster. It is safe for concurrent use.
type Client struct {
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	endpoint    *rpc.Endpoint
	tree        *treeclient.Client
	// reportCopyProgress is set by WithCopyProgress.
	reportCopyProgress func(CopyResult)
}

func init() {
	clientcore.GetTree = func(client any) *treeclient.Client { return client.(*Client).tree }
	clientcore.Get = func(client any) *fsclient.Client { return client.(*Client).tree.Core }
}

// Connect opens a session as the user of the process. ctx limits only the opening.
func Connect(ctx context.Context, options Options) (*Client, error) {
	file, err := config.Load(options.ConfigFile)
	if err != nil {
		return nil, err
	}
	user, err := getProcessUser()
	if err != nil {
		return nil, err
	}
	endpoint, err := file.NewEndpoint()
	if err != nil {
		return nil, err
	}
	endpoint.Pool.SetDefaultUser(fairqueue.NewUser(uint32(os.Geteuid())))
	selector := incarnation.Selector{
		Endpoint: endpoint, Addresses: file.MetaAddresses, IsClient: true, Logger: options.Logger,
	}
	timeout := cmp.Or(options.Timeout, file.Client.Timeout.Duration, leaderclient.DefaultTimeout)
	if err := selector.BindClient(ctx, timeout); err != nil {
		endpoint.Close()
		return nil, treeclient.ConvertError(err)
	}
	coreOptions := fsclient.NewOptions(file, endpoint)
	coreOptions.Logger, coreOptions.Registerer = options.Logger, options.Registerer
	coreOptions.Timeout = cmp.Or(options.Timeout, coreOptions.Timeout)
	// The disk cache belongs to the machine's mount, which may share this configuration.
	coreOptions.DiskCacheDirectory = ""
	core, err := fsclient.New(ctx, coreOptions)
	if err != nil {
		endpoint.Close()
		return nil, treeclient.ConvertError(err)
	}
	core.Meta.SetLeaseReleaseHook(func(leasepb.Key) {}) // Only a client with a hook tells the shards of its reads.
	client := &Client{endpoint: endpoint, tree: &treeclient.Client{
		Core: core, Meta: core.Meta, Files: openfile.NewTable(core, nil, options.Registerer),
		Parallelism: cmp.Or(options.Parallelism, defaultParallelism), Root: treeclient.Root{Inode: ids.RootInode},
	}}
	client.lifetime, client.endLifetime = context.WithCancel(context.Background())
	return client.WithUser(user), nil
}

func getProcessUser() (User, error) {
	groups, err := os.Getgroups()
	if err != nil {
		return User{}, err
	}
	user := User{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
	for _, group := range groups {
		user.Groups = append(user.Groups, uint32(group))
	}
	return user, nil
}

// GetTime returns the cluster time, which does not depend on this machine's clock.
func (c *Client) GetTime() time.Time { return c.tree.Core.Clock.GetTime() }

// WithUser returns a client that shares c's session and acts as user. As with
// NFS, the holder of a machine's credentials is trusted to name its users.
func (c *Client) WithUser(user User) *Client {
	derived := c.derive()
	derived.tree.Caller = &namespacepb.Caller{Uid: user.UID, Gid: user.GID, Groups: user.Groups, CheckPermissions: true}
	return derived
}

// addUser attributes the work of ctx to the user of WithUser, if any.
func (c *Client) addUser(ctx context.Context) context.Context {
	if c.tree.Caller == nil {
		return ctx
	}
	return fairqueue.WithUser(ctx, fairqueue.NewUser(c.tree.Caller.Uid))
}

// derive returns a copy of c whose fields can be changed.
func (c *Client) derive() *Client {
	derived := *c
	derived.tree = new(*c.tree)
	return &derived
}

// GetUID returns the id of the user as whom c acts.
func (c *Client) GetUID() uint32 {
	return c.tree.Caller.Uid
}

// Close ends the session, for the clients from WithUser too. It frees the
// session's locks and discards the unsaved changes of open files.
func (c *Client) Close() error {
	defer c.endpoint.Close()
	c.endLifetime()
	return treeclient.ConvertError(c.tree.Core.Close())
}

func wrapLinkError(operation, oldPath, newPath string, err error) error {
	if err == nil {
		return nil
	}
	return &os.LinkError{Op: operation, Old: oldPath, New: newPath, Err: treeclient.ConvertError(err)}
}
