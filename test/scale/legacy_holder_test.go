package scale

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

var popularKey = leasepb.LegacyKey{Directory: ids.RootInode, Name: popularName}

// legacyHolder keeps a shared lease on popularKey as a mount of release 0.3.0 does.
type legacyHolder struct {
	mutex     sync.Mutex
	directory ids.Inode
	expiry    time.Time
}

func (h *legacyHolder) getLease() (directory ids.Inode, remaining time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.directory == 0 {
		return 0, 0
	}
	return h.directory, time.Until(h.expiry)
}

func getRootShard(client *fsclient.Client) ids.GroupID {
	return client.Control.Map().GetShard(ids.RootInode.Slot())
}

func (h *legacyHolder) renewLeases(ctx context.Context, client *fsclient.Client) {
	group := getRootShard(client)
	request := &leasepb.RenewRequest{Group: uint32(group), IsShared: true}
	for duration := time.Duration(0); ctx.Err() == nil; {
		sentAt := time.Now()
		response, err := leaderclient.CallLongPoll(ctx, client.Control.Router(), group,
			leasepb.Renew, request, duration/2)
		if err == nil {
			duration = time.Duration(response.DurationNanoseconds)
			h.applyRenewal(request, response, sentAt.Add(duration))
		}
	}
}

func (h *legacyHolder) applyRenewal(request *leasepb.RenewRequest, response *leasepb.RenewResponse, expiry time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.expiry = expiry; response.Holder != request.Holder {
		request.Holder, request.AcknowledgedSequence, request.GrantSequence, h.directory = response.Holder, 0, 0, 0
	}
	for _, recall := range response.Recalls {
		if request.AcknowledgedSequence = recall.Sequence; recall.GetKey() == popularKey {
			h.directory = 0
		}
	}
	for _, grant := range response.Grants {
		if request.GrantSequence = grant.Sequence; grant.GetKey() == popularKey {
			h.directory = grant.GetValue().Subdirectory
		}
	}
}

// readPopularName makes the leader count the client as a reader. It returns 0 if the name is absent.
func readPopularName(ctx context.Context, client *fsclient.Client) (ids.Inode, error) {
	response, err := leaderclient.Call(ctx, client.Control.Router(), getRootShard(client), namespacepb.Lookup,
		&namespacepb.LookupRequest{
			Directory: uint64(ids.RootInode), Name: []byte(popularName),
			Options: &namespacepb.ReadOptions{Session: uint64(client.Session.ID())},
		})
	if errors.Is(err, syscall.ENOENT) {
		return 0, nil
	}
	return ids.Inode(response.GetEntry().GetInode()), err
}
