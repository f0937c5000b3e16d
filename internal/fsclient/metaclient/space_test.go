package metaclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestRequestForQuotaOutlastsItsContext(t *testing.T) {
	client, server := newScriptedClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	namespacepb.Reserve.Handle(server,
		func(callCtx context.Context, _ *namespacepb.ReserveRequest) (*namespacepb.ReserveResponse, error) {
			cancel()
			<-callCtx.Done()
			return nil, callCtx.Err()
		})
	request := &namespacepb.ReserveRequest{Inode: uint64(ids.MakeInode(1, 1)), ReservationId: 1, RequiredBytes: 1}
	startTime := time.Now()
	_, err := client.Reserve(ctx, request)
	require.ErrorIs(t, err, context.Canceled)
	require.GreaterOrEqual(t, time.Since(startTime), reserveGracePeriod)
}
