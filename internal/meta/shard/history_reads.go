package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// serveHistoryRead is serveRead for a request that reconstructs the instant that getTimeNs returns.
func serveHistoryRead[Request, Response any](
	getTimeNs func(*Request) int64, read func(namespace.Reader, *Request) (*Response, error),
) handler[Request, Response] {
	return func(l *leader, ctx context.Context, request *Request) (*Response, error) {
		if err := l.closeHistoryUntil(ctx, getTimeNs(request)); err != nil {
			return nil, err
		}
		return serveRead(read)(l, ctx, request)
	}
}

// closeHistoryUntil makes the shard date all further changes after timeNs, unless that is in the future. Otherwise a
// command that has its timestamp but is not logged yet could change that instant between two reads of one restore.
func (l *leader) closeHistoryUntil(ctx context.Context, timeNs int64) error {
	if timeNs <= 0 || l.GetFormat() < version.Format5 || timeNs > l.service.options.Endpoint.Clock.Now() {
		return nil
	}
	clock, err := l.NewReader(l.group.GetDB()).ReadHistoryClock()
	if err == nil && clock.LatestNs < timeNs {
		advance := &shardpb.Command_AdvanceHistoryClock{AdvanceHistoryClock: true}
		_, err = l.Execute(ctx, &shardpb.Command{Action: advance})
	}
	return err
}
