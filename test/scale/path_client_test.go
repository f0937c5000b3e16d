package scale

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	fileMode      = syscall.S_IFREG | 0o644
	directoryMode = syscall.S_IFDIR | 0o755
)

// pathClient makes the metadata calls of a mount. It sends no link probes, because the clients of one
// machine and certificate would all become full observers, whose probes would dominate the load.
type pathClient struct {
	*metaclient.Client
	// disconnect closes the connections without returning the leases, as a crash does.
	disconnect func()
}

func connectPathClient(ctx context.Context, t *testing.T, file *config.File) (pathClient, error) {
	endpoint, err := file.NewEndpoint()
	if err != nil {
		return pathClient{}, err
	}
	control := controlclient.New(controlclient.Options{
		MetaAddresses: file.MetaAddresses, Endpoint: endpoint, Logger: slog.New(slog.DiscardHandler),
	})
	session, err := control.OpenSession(ctx, endpoint.Identity.Name)
	if err != nil {
		endpoint.Close()
		return pathClient{}, err
	}
	client := metaclient.New(metaclient.Options{
		Router: control.GetRouter(), Session: session, Clock: endpoint.Clock,
		GetShard: func(slot ids.Slot) ids.GroupID { return control.GetMap().GetShard(slot) },
	})
	t.Cleanup(func() {
		endpoint.Close()
		client.Close()
		_ = session.Close() // The endpoint is closed, so that thousands of clients skip their last calls.
	})
	return pathClient{client, endpoint.Close}, nil
}

func (c pathClient) resolvePath(ctx context.Context, absolutePath string) (state metaclient.State, err error) {
	state.InodeState = &namespacepb.InodeState{Attributes: &namespacepb.Attributes{Inode: uint64(ids.RootInode)}}
	for name := range strings.SplitSeq(absolutePath, "/") {
		if name != "" && err == nil {
			state, err = c.Lookup(ctx, nil, state.GetInode(), name)
		}
	}
	return state, err
}

func (c pathClient) checkAbsent(ctx context.Context, absolutePath string) error {
	if _, err := c.resolvePath(ctx, absolutePath); !errors.Is(err, syscall.ENOENT) {
		return errors.Join(fmt.Errorf("resolve %s: expected ENOENT", absolutePath), err)
	}
	return nil
}

func (c pathClient) createPath(ctx context.Context, absolutePath string, mode uint32) error {
	parent, err := c.resolvePath(ctx, path.Dir(absolutePath))
	if err == nil {
		_, err = c.Create(ctx, nil, &namespacepb.Create{
			Directory: uint64(parent.GetInode()), Name: []byte(path.Base(absolutePath)), Mode: mode,
		})
	}
	return err
}

// renamePath looks up both names first, as the kernel does. destination must be absent.
func (c pathClient) renamePath(ctx context.Context, source, destination string) error {
	sourceParent, sourceErr := c.resolvePath(ctx, path.Dir(source))
	destinationParent, destinationErr := c.resolvePath(ctx, path.Dir(destination))
	moved, movedErr := c.resolvePath(ctx, source)
	if err := errors.Join(sourceErr, destinationErr, movedErr, c.checkAbsent(ctx, destination)); err != nil {
		return err
	}
	_, err := c.Rename(ctx, nil, &namespacepb.Rename{
		SourceDirectory: uint64(sourceParent.GetInode()), SourceName: []byte(path.Base(source)),
		DestinationDirectory: uint64(destinationParent.GetInode()), DestinationName: []byte(path.Base(destination)),
		SourceHint: &namespacepb.Entry{Inode: uint64(moved.GetInode()), Type: moved.Attributes.GetType()},
	})
	return err
}
