package metaclient

import (
	"context"
	"errors"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// keepsWaiting reports whether request continues after the timeout that err may
// be. Only the commit of a working copy does: its bytes exist nowhere else, and
// many programs ignore the result of close.
func (c *Client) keepsWaiting(ctx context.Context, request *namespacepb.MutateRequest, err error) bool {
	return fserr.Is(err, fserr.Unavailable) && request.GetCommit().GetReservationId() != 0 && c.outlastsTimeout(ctx)
}

// outlastsTimeout reports whether the calls of a save continue after a timeout.
func (c *Client) outlastsTimeout(ctx context.Context) bool {
	return ctx.Err() == nil && c.ctx.Err() == nil && c.waitsForOutage != nil && c.waitsForOutage()
}

// getBackgroundCallTimeout returns how long a call waits for a retryList. No retry succeeds on a closed pool.
func (c *Client) getBackgroundCallTimeout() time.Duration {
	if c.router.GetPool().IsClosed() {
		return 0
	}
	return c.router.Timeout()
}

// sendMutation sends a request that has its identity, which all attempts share.
func (c *Client) sendMutation(
	ctx context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	shard := c.getShard(request.GetRoutingInode())
	for isRepeated := false; ; isRepeated = true {
		response, err := leaderclient.CallMutation(ctx, c.router, shard, namespacepb.Mutate, request)
		if isRepeated && fserr.Is(err, fserr.SessionExpired) {
			err = leaderclient.NewUnknownOutcomeError(err)
		}
		if errors.Is(err, leaderclient.ErrUnknownOutcome) {
			if c.isCommitWithoutEffect(ctx, request.GetCommit()) {
				err = fserr.New(fserr.SessionExpired, "session %d ended before the commit", request.Id.Session)
			}
			return nil, err
		}
		if !c.keepsWaiting(ctx, request, err) {
			return response, err
		}
	}
}

// isCommitWithoutEffect reports whether the file's newest version existed before commit, which may be nil. The shard
// must have refused the commit's session, so that no attempt can still take effect.
func (c *Client) isCommitWithoutEffect(ctx context.Context, commit *namespacepb.Commit) bool {
	if commit == nil {
		return false
	}
	shard, request := c.getShard(ids.Inode(commit.Inode)), &namespacepb.GetInodeRequest{Inode: commit.Inode}
	response, err := leaderclient.Call(ctx, c.router, shard, namespacepb.GetInode, request)
	return err == nil && response.State.GetVersion().GetNumber() <=
		max(commit.BaseVersion, commit.GetExpectedVersion(), commit.GetKnownVersion())
}
