// Package preconnect keeps a mount connected to every storage node, so that no job waits for a TLS
// handshake. A job's blocks are spread over dozens of nodes, which a mount rarely meets twice.
package preconnect

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

const (
	// A mount dials one node at a time, and then pauses for minDialPause or for pauseFactor times
	// the dial's duration. So the mounts of a restarted cluster slow down when the nodes do.
	minDialPause = 10 * time.Millisecond
	maxDialPause = 2 * time.Second
	pauseFactor  = 2
	// The mean time between two rounds doubles up to maxRoundInterval. The early rounds find the nodes
	// that start together with the mount, and the later ones spread the handshakes of a restarted node.
	minRoundInterval = time.Second
	maxRoundInterval = 30 * time.Second
)

// Pool is the part of rpc.Pool that this package uses.
type Pool interface {
	ConnectBulk(ctx context.Context, address string) (hasDialed bool, err error)
}

// MaintainConnections dials the nodes that are up, in random order, until ctx ends.
func MaintainConnections(ctx context.Context, pool Pool, listNodes func() []*placement.Node) {
	for intervals := backoff.New(minRoundInterval, maxRoundInterval); ctx.Err() == nil; {
		interval := intervals.Next()
		nodes := listNodes()
		for _, index := range rand.Perm(len(nodes)) {
			if nodes[index].Down || ctx.Err() != nil {
				continue
			}
			start := time.Now()
			// A failure is left to the next round, or to the call that needs the node.
			if hasDialed, _ := pool.ConnectBulk(ctx, nodes[index].Address); hasDialed {
				ctxtime.Sleep(ctx, min(max(pauseFactor*time.Since(start), minDialPause), maxDialPause))
			}
		}
		ctxtime.Sleep(ctx, interval/2+rand.N(interval))
	}
}
