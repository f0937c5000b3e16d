package preconnect

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// unevenPool has fast and slow hosts.
type unevenPool struct {
	useTimes             map[string]time.Time
	fastCount, slowCount int
}

func (p *unevenPool) ConnectBulk(_ context.Context, address string) (hasDialed bool, _ error) {
	switch hasDialed = p.useTimes[address].IsZero(); {
	case hasDialed && strings.HasPrefix(address, "slow"):
		p.slowCount++
		time.Sleep(500 * time.Millisecond)
	case hasDialed:
		p.fastCount++
		time.Sleep(15 * time.Millisecond)
	}
	p.useTimes[address] = time.Now()
	return hasDialed, nil
}

func maintainUnevenPool(t *testing.T, duration time.Duration) *unevenPool {
	var nodes []*placement.Node
	for index := range 600 {
		kind := "fast"
		if index < 50 {
			kind = "slow"
		}
		nodes = append(nodes, &placement.Node{Address: fmt.Sprintf("%s%d:%d", kind, index/10, index%10)})
	}
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	pool := &unevenPool{useTimes: make(map[string]time.Time)}
	MaintainConnections(ctx, pool, func() []*placement.Node { return nodes })
	return pool
}

func TestSlowHostsDelayOnlyTheirOwnNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := maintainUnevenPool(t, 30*time.Second)
		require.Equal(t, [2]int{550, 5}, [2]int{pool.fastCount, pool.slowCount})
	})
}

func TestEveryNodeIsDialedAndStaysInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := maintainUnevenPool(t, 15*time.Minute)
		require.Len(t, pool.useTimes, 600)
		for address, useTime := range pool.useTimes {
			require.Less(t, time.Since(useTime), 2*maxRoundInterval, address)
		}
	})
}
