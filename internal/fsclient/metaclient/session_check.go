package metaclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// SessionCheck returns an error if the caller must change nothing under session.
type SessionCheck func(ctx context.Context, session ids.SessionID) error

// SetSessionCheck installs a check that precedes each change of a file or directory,
// and its repetition under a replacement session. Locks, holds and drafts are exempt.
func (c *Client) SetSessionCheck(check SessionCheck) {
	c.sessionCheck.Store(&check)
}

func (c *Client) checkSession(ctx context.Context, session ids.SessionID, request *namespacepb.MutateRequest) error {
	isExempt := request.GetSetLock() != nil || request.GetUpdateHold() != nil || request.GetCommit().GetDraft()
	if check := c.sessionCheck.Load(); check != nil && !isExempt {
		return (*check)(ctx, session)
	}
	return nil
}
