// Package preconnect dials nodes before a job needs them, so that it waits for no TLS handshake. A job's blocks
// are spread over dozens of storage nodes, which a mount rarely meets twice, and its paths over several metadata nodes.
package preconnect

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// A mount dials one node at a time, and then pauses for minDialPause or for pauseFactor times
	// the dial's duration. So the mounts of a restarted cluster slow down when the nodes do.
	// For storage nodes, the longer pause applies to each host separately: see dialSchedule.
	minDialPause = 10 * time.Millisecond
	maxDialPause = 2 * time.Second
	pauseFactor  = 2
	// The mean time between two rounds doubles up to maxRoundInterval. The early rounds find the nodes
	// that start together with the mount, and the later ones spread the handshakes of a restarted node.
	minRoundInterval = time.Second
	maxRoundInterval = 30 * time.Second
	// metadataDialDelay outlasts most commands, which need only a few nodes.
	metadataDialDelay = 500 * time.Millisecond
	// A node refuses the handshakes that have waited too long behind those of other clients.
	maxMetadataDialCount = 3
)

// Pool is the part of rpc.Pool that this package uses.
type Pool interface {
	ConnectBulk(ctx context.Context, address string) (hasDialed bool, err error)
}

// MaintainConnections dials the nodes that are up, in random order, until ctx ends.
func MaintainConnections(ctx context.Context, pool Pool, listNodes func() []*placement.Node) {
	var schedule dialSchedule
	var roundTime time.Time
	for intervals := backoff.New(minRoundInterval, maxRoundInterval); ctx.Err() == nil; {
		if !time.Now().Before(roundTime) {
			interval := intervals.Next()
			roundTime = time.Now().Add(interval/2 + rand.N(interval))
			schedule.beginRound(listNodes())
		}
		next := schedule.findNextHost()
		if next == nil || next.resumeTime.After(roundTime) {
			ctxtime.Sleep(ctx, time.Until(roundTime))
			continue
		}
		if delay := time.Until(next.resumeTime); delay > 0 && !ctxtime.Sleep(ctx, delay) {
			return
		}
		start := time.Now()
		// A failure is left to the next round, or to the call that needs the node.
		if hasDialed, _ := pool.ConnectBulk(ctx, next.takeAddress()); hasDialed {
			schedule.pauseHost(next, computePause(start))
			ctxtime.Sleep(ctx, minDialPause)
		}
	}
}

// ConnectMetadataNodes connects to each node that should lead a shard, in random order. A path would otherwise
// meet the handshakes of its nodes in sequence, each behind those of all clients that start with it.
func ConnectMetadataNodes(
	ctx context.Context, connect func(ctx context.Context, address string) error, layout *controlpb.MetadataLayout,
) {
	var addresses []string
	for _, group := range layout.GetGroups() {
		if len(group.NodeIds) > 0 {
			addresses = append(addresses, layout.Nodes[group.NodeIds[0]-1].Address)
		}
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	ctxtime.Sleep(ctx, metadataDialDelay)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	for range maxMetadataDialCount { // A further failure is left to the call that needs the node.
		addresses = slices.DeleteFunc(addresses, func(address string) bool {
			defer pauseAfterDial(ctx, time.Now())
			return ctx.Err() != nil || connect(ctx, address) == nil
		})
	}
}

func pauseAfterDial(ctx context.Context, start time.Time) { ctxtime.Sleep(ctx, computePause(start)) }

// computePause returns the pause after a dial that began at start and has just ended.
func computePause(start time.Time) time.Duration {
	return min(max(pauseFactor*time.Since(start), minDialPause), maxDialPause)
}
