package meta_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/meta"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestG4SessionThatReachesOnlyAFollowerSurvives(t *testing.T) {
	c := startCluster(t, meta.Options{SessionTimeout: 3 * time.Second})
	ctx, incarnation := t.Context(), c.admin.GetMap().Record().GetIncarnation()
	const format = uint32(version.NewestFormat)
	openSession := func(nonce uint64) *controlpb.RenewSessionRequest {
		request := &controlpb.OpenSessionRequest{Nonce: nonce, Incarnation: incarnation, NewestFormat: format}
		response, err := controlclient.Call(ctx, c.admin, controlpb.OpenSession, request)
		require.NoError(t, err)
		return &controlpb.RenewSessionRequest{
			SessionId: response.SessionId, Incarnation: incarnation, NewestFormat: format,
		}
	}
	relayed := openSession(1)
	isRedirectedBy := func(address string) bool {
		_, err := controlpb.RenewSession.Call(ctx, c.admin.Endpoint().Pool, address, relayed)
		return fserr.Is(err, fserr.NotLeader)
	}
	follower := c.addresses[0]
	if !isRedirectedBy(follower) {
		follower = c.addresses[1]
	}
	// This session is younger and never renews, so its end proves that the timeout has passed.
	openSession(2)
	require.Eventually(t, func() bool {
		isRedirectedBy(follower)
		status, err := c.admin.GetStatus(ctx)
		return err == nil && status.SessionCount < 2
	}, waitTimeout, waitInterval)
	_, err := controlclient.Call(ctx, c.admin, controlpb.RenewSession, relayed)
	require.NoError(t, err)
}

func TestSessionsRefuseClientsBeforeOldestPeerRelease(t *testing.T) {
	c := startCluster(t, meta.Options{})
	ctx, incarnation := t.Context(), c.admin.GetMap().Record().GetIncarnation()
	request := &controlpb.OpenSessionRequest{Nonce: 1, Incarnation: incarnation, NewestFormat: uint32(version.Format7)}
	session, err := controlclient.Call(ctx, c.admin, controlpb.OpenSession, request)
	require.NoError(t, err)
	for format := range uint32(version.Format7) {
		request.NewestFormat = format
		_, err = controlclient.Call(ctx, c.admin, controlpb.OpenSession, request)
		require.ErrorContains(t, err, "upgrade it to release 0.6.0")
		_, err = controlclient.Call(ctx, c.admin, controlpb.RenewSession, &controlpb.RenewSessionRequest{
			SessionId: session.SessionId, Incarnation: incarnation, NewestFormat: format,
		})
		require.ErrorContains(t, err, "upgrade it to release 0.6.0")
	}
}

func TestG4NewLeaderContinuesTheTimerOfAnIdleSession(t *testing.T) {
	c := startCluster(t, meta.Options{SessionTimeout: 20 * time.Second})
	ctx, incarnation := t.Context(), c.admin.GetMap().Record().GetIncarnation()
	const format = uint32(version.NewestFormat)
	c.openSession(c.admin) // Without a session that renews, the leader would detect an outage.
	var renewals []*controlpb.RenewSessionRequest
	for nonce := range uint64(2) {
		request := &controlpb.OpenSessionRequest{
			Name: fmt.Sprint("idle", nonce), Nonce: nonce, Incarnation: incarnation, NewestFormat: format,
		}
		response, err := controlclient.Call(ctx, c.admin, controlpb.OpenSession, request)
		require.NoError(t, err)
		renewals = append(renewals, &controlpb.RenewSessionRequest{
			SessionId: response.SessionId, Incarnation: incarnation, NewestFormat: format,
		})
	}
	waitForStatus := func(condition func(*controlpb.Status) bool) {
		require.Eventually(t, func() bool {
			status, err := c.admin.GetStatus(ctx)
			return err == nil && condition(status)
		}, 4*waitTimeout, waitInterval)
	}
	waitForStatus(func(status *controlpb.Status) bool { return strings.Contains(status.String(), "idle1") })

	// Both idle times are logged. The leader stops directly after it has acknowledged a renewal of the second session.
	for index := 0; ; index = (index + 1) % len(c.addresses) {
		_, err := controlpb.RenewSession.Call(ctx, c.admin.Endpoint().Pool, c.addresses[index], renewals[1])
		if err == nil {
			c.stopNode[index]()
			break
		}
		// Unlike controlclient.Call, this call does not retry after a lost connection or a change of leader.
		require.True(t, fserr.Is(err, fserr.NotLeader) || fserr.Is(err, fserr.Unavailable), "%v", err)
	}
	waitForStatus(func(status *controlpb.Status) bool { return status.SessionCount < 3 })
	_, err := controlclient.Call(ctx, c.admin, controlpb.RenewSession, renewals[1])
	require.NoError(t, err)
	_, err = controlclient.Call(ctx, c.admin, controlpb.RenewSession, renewals[0])
	require.True(t, fserr.Is(err, fserr.SessionExpired), "%v", err)
}
