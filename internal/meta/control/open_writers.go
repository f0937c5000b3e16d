package control

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	maxCensusWait        = 2 * time.Minute
	maxUnresponsiveNames = 8
)

func (l *leader) listOpenWriters(
	ctx context.Context, request *controlpb.ListOpenWritersRequest,
) (*controlpb.ListOpenWritersResponse, error) {
	// A deposed leader does not know the sessions of its successor.
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	query := l.censuses.BeginQuery(l.state.listLiveSessions())
	var pending []ids.SessionID
	waitUntil(ctx, min(time.Duration(request.WaitNanoseconds), maxCensusWait), func() bool {
		pending = l.censuses.ListPending(query, l.state.listLiveSessions())
		return len(pending) == 0
	})
	response := new(controlpb.ListOpenWritersResponse)
	for id, inodes := range l.censuses.EndQuery(query) {
		name, _ := l.state.getLiveSessionName(id)
		response.Sessions = append(response.Sessions, &controlpb.SessionWriters{Name: name, Inodes: inodes})
	}
	for _, id := range pending[:min(len(pending), maxUnresponsiveNames)] {
		name, _ := l.state.getLiveSessionName(id)
		response.UnresponsiveNames = append(response.UnresponsiveNames, name)
	}
	return response, ctx.Err()
}
