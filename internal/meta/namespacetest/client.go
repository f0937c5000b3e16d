package namespacetest

import (
	"context"
	"fmt"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Root is the root directory, in the type that messages use.
const Root = uint64(ids.RootInode)

// Client is a session that sends one call at a time.
type Client struct {
	*Cluster
	Session ids.SessionID
	Caller  *namespacepb.Caller

	lastSequence uint64
}

// NewClient returns a client with a new session.
func (c *Cluster) NewClient() *Client {
	c.lastSession++
	return &Client{Cluster: c, Session: c.lastSession}
}

func retryUntilDefinite[Response any](call func() (*Response, error)) (*Response, error) {
	for {
		if response, err := call(); !fserr.Is(err, fserr.Unavailable) && !fserr.Is(err, fserr.NotLeader) {
			return response, err
		}
	}
}

// WrapOperation returns a request without an id for an operation such as *namespacepb.Create.
func WrapOperation(operation any) *namespacepb.MutateRequest {
	request := &namespacepb.MutateRequest{}
	switch operation := operation.(type) {
	case *namespacepb.Create:
		request.Operation = &namespacepb.MutateRequest_Create{Create: operation}
	case *namespacepb.Link:
		request.Operation = &namespacepb.MutateRequest_Link{Link: operation}
	case *namespacepb.Remove:
		request.Operation = &namespacepb.MutateRequest_Remove{Remove: operation}
	case *namespacepb.Rename:
		request.Operation = &namespacepb.MutateRequest_Rename{Rename: operation}
	case *namespacepb.SetAttributes:
		request.Operation = &namespacepb.MutateRequest_SetAttributes{SetAttributes: operation}
	case *namespacepb.Commit:
		request.Operation = &namespacepb.MutateRequest_Commit{Commit: operation}
	case *namespacepb.UpdateHold:
		request.Operation = &namespacepb.MutateRequest_UpdateHold{UpdateHold: operation}
	case *namespacepb.SetXattr:
		request.Operation = &namespacepb.MutateRequest_SetXattr{SetXattr: operation}
	case *namespacepb.SetLock:
		request.Operation = &namespacepb.MutateRequest_SetLock{SetLock: operation}
	case *namespacepb.ChangeSeal:
		request.Operation = &namespacepb.MutateRequest_ChangeSeal{ChangeSeal: operation}
	case *namespacepb.Cancel:
		request.Operation = &namespacepb.MutateRequest_Cancel{Cancel: operation}
	default:
		panic(fmt.Sprintf("%T is not an operation", operation))
	}
	return request
}

// NewRequest returns the session's next request.
func (c *Client) NewRequest(operation any) *namespacepb.MutateRequest {
	c.lastSequence++
	request := WrapOperation(operation)
	request.Id, request.Caller = &namespacepb.MutationID{Session: uint64(c.Session), Sequence: c.lastSequence}, c.Caller
	return request
}

// SendOnce makes one attempt, whose outcome may be unknown.
func (c *Client) SendOnce(
	request *namespacepb.MutateRequest, directorySlot *uint32,
) (*namespacepb.MutateResponse, error) {
	if err := namespace.ValidateMutation(request); err != nil {
		return nil, err
	}
	return callPeer(c.Cluster, c.GetShard(request.GetRoutingInode()),
		func(
			driver *txn.Driver, ctx context.Context, request *namespacepb.MutateRequest,
		) (*namespacepb.MutateResponse, error) {
			return driver.Mutate(ctx, request, directorySlot)
		}, request)
}

// Send retries a request until it has a definite result.
func (c *Client) Send(request *namespacepb.MutateRequest, directorySlot *uint32) (*namespacepb.MutateResponse, error) {
	return retryUntilDefinite(func() (*namespacepb.MutateResponse, error) { return c.SendOnce(request, directorySlot) })
}

// TryMutate executes an operation and returns its error.
func (c *Client) TryMutate(operation any) error {
	_, err := c.Send(c.NewRequest(operation), nil)
	return err
}

// Mutate executes an operation that must succeed.
func (c *Client) Mutate(operation any) *namespacepb.MutateResponse {
	c.T.Helper()
	response, err := c.Send(c.NewRequest(operation), nil)
	require.NoError(c.T, err)
	return response
}

// MakeDirectory creates a directory on Shards[shardIndex], with mode 0777.
func (c *Client) MakeDirectory(parent uint64, name string, shardIndex int) uint64 {
	c.T.Helper()
	create := &namespacepb.Create{Directory: parent, Name: []byte(name), Mode: syscall.S_IFDIR | 0o777}
	response, err := c.Send(c.NewRequest(create), new(uint32(shardIndex)))
	require.NoError(c.T, err)
	return response.Entry.Inode
}

// CreateFile creates a regular file with mode 0644.
func (c *Client) CreateFile(directory uint64, name string) uint64 {
	c.T.Helper()
	return c.Mutate(&namespacepb.Create{
		Directory: directory, Name: []byte(name), Mode: syscall.S_IFREG | 0o644,
	}).Entry.Inode
}

// Read performs a linearizable read on the shard of inode.
func Read[Request, Response any](
	c *Cluster, inode uint64, read func(namespace.Reader, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return retryUntilDefinite(func() (*Response, error) {
		return txn.Read(context.Background(), c.GetShard(ids.Inode(inode)).Driver,
			func(reader namespace.Reader) (*Response, error) {
				return read(reader, request)
			})
	})
}

// Lookup returns the target of a name.
func (c *Client) Lookup(directory uint64, name string) (*namespacepb.Entry, error) {
	response, err := Read(c.Cluster, directory, namespace.Reader.Lookup, &namespacepb.LookupRequest{
		Directory: directory, Name: []byte(name), Caller: c.Caller,
	})
	return response.GetEntry(), err
}

// GetInode returns the state of an inode.
func (c *Cluster) GetInode(inode uint64) (*namespacepb.InodeState, error) {
	return Read(c, inode, func(reader namespace.Reader, _ *struct{}) (*namespacepb.InodeState, error) {
		return reader.GetInode(ids.Inode(inode))
	}, nil)
}

// GetAttributes returns the attributes of an inode that must exist.
func (c *Cluster) GetAttributes(inode uint64) *namespacepb.Attributes {
	c.T.Helper()
	state, err := c.GetInode(inode)
	require.NoError(c.T, err)
	return state.Attributes
}

// NewRename returns a rename without flags or hint.
func NewRename(
	sourceDirectory uint64, sourceName string, destinationDirectory uint64, destinationName string,
) *namespacepb.Rename {
	return &namespacepb.Rename{
		SourceDirectory: sourceDirectory, SourceName: []byte(sourceName),
		DestinationDirectory: destinationDirectory, DestinationName: []byte(destinationName),
	}
}
