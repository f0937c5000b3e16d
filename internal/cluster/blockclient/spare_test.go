package blockclient

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

// proxiedNode is a fake node behind a proxy, which forwards no bytes while isStalled is set.
type proxiedNode struct {
	*fakeNode
	isStalled atomic.Bool
	byteCount atomic.Int64
}

func (n *proxiedNode) forwardBytes(ctx context.Context, destination io.WriteCloser, source io.Reader) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		byteCount, readErr := source.Read(buffer)
		n.byteCount.Add(int64(byteCount))
		for n.isStalled.Load() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *proxiedNode) startProxy(t *testing.T, network *rpctest.Network, nodeAddress string) (proxyAddress string) {
	listener := network.Listen("127.0.0.1:0")
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := network.Dial(t.Context(), "tcp", nodeAddress); err == nil {
				go n.forwardBytes(t.Context(), server, client)
				go n.forwardBytes(t.Context(), client, server)
			}
		}
	}()
	return listener.Addr().String()
}

// stalledPut is one put to a simulated cluster whose links can stall. It has no budget for early hedges.
type stalledPut struct {
	*fakeCluster
	candidates []*proxiedNode
	run        func() error
}

func newStalledPut(t *testing.T, timeout time.Duration) *stalledPut {
	p := &stalledPut{fakeCluster: newSimulatedCluster(t, placement.CandidateCount, timeout)}
	p.client.hedgeBudget.tokens.SetBurst(0)
	proxies := make(map[*fakeNode]*proxiedNode)
	var addresses []string
	for index, node := range p.nodes {
		proxies[node] = &proxiedNode{fakeNode: node}
		addresses = append(addresses, proxies[node].startProxy(t, p.network, p.record.StorageNodes[index].Address))
	}
	p.publishMap(placementtest.NewRecord(addresses...))
	p.cachedMap.Store(p.latestMap.Load())
	data, whole := makeBlock(1, 100)
	for _, node := range p.listCandidates(whole.Hash) {
		p.candidates = append(p.candidates, proxies[node])
	}
	p.run = func() error {
		defer func(startTime time.Time) { t.Logf("the put took %v", time.Since(startTime)) }(time.Now())
		return p.client.Put(t.Context(), whole.Hash, data, 1)
	}
	return p
}

func stallLinks(duration time.Duration, nodes ...*proxiedNode) {
	for _, node := range nodes {
		node.isStalled.Store(true)
		time.AfterFunc(duration, func() { node.isStalled.Store(false) })
	}
}

// requirePutsSucceed runs one put under each named combination of faults.
func requirePutsSucceed(t *testing.T, timeout time.Duration, cases map[string]func(*stalledPut)) {
	for name, injectFaults := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				put := newStalledPut(t, timeout)
				injectFaults(put)
				require.NoError(t, put.run())
			})
		})
	}
}

func TestPutUsesSparesBeforeTheStallDelay(t *testing.T) {
	requirePutsSucceed(t, minStalledDelay, map[string]func(*stalledPut){
		"two owners and one fallback": func(p *stalledPut) { stallLinks(time.Hour, p.candidates[1:4]...) },
		"slow acknowledgements": func(p *stalledPut) {
			stallLinks(1500*time.Millisecond, p.candidates[:2]...)
			stallLinks(time.Hour, p.candidates[2])
		},
		"high median": func(p *stalledPut) {
			p.client.puts.medianLatencies[0] = 2 * time.Second
			stallLinks(time.Hour, p.candidates[0])
		},
	})
}

func TestPutUsesSparesBeforeTheUnacknowledgedDelay(t *testing.T) {
	requirePutsSucceed(t, unacknowledgedDelay-time.Second, map[string]func(*stalledPut){
		"three owners":    func(p *stalledPut) { stallLinks(time.Hour, p.candidates[:3]...) },
		"five candidates": func(p *stalledPut) { stallLinks(time.Hour, p.candidates[:5]...) },
		"slow disk and hung disks": func(p *stalledPut) {
			p.candidates[1].setFault(func(ctx context.Context) error {
				ctxtime.Sleep(ctx, 1500*time.Millisecond)
				return nil
			})
			p.candidates[2].setFault(pauseForever)
			p.candidates[3].setFault(pauseForever)
			stallLinks(time.Hour, p.candidates[4])
		},
		// So does a node whose bulk connection is still in TCP's backoff after its link has recovered.
		"three owners that answer only probes": func(p *stalledPut) {
			for _, node := range p.candidates[:3] {
				node.setFault(pauseForever)
			}
		},
	})
}

func TestPutIsNotHedgedWhileNoCandidateResponds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		put := newStalledPut(t, minStalledDelay)
		for _, node := range put.candidates {
			node.pause()
		}
		require.Error(t, put.run())
		for _, node := range put.candidates[placement.CopyCount:] {
			require.Zero(t, node.putCount.Load())
		}
	})
}
