package rpc

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
)

// A connection delivers in order. So a limited bulk call that would wait behind the large transfers of another user,
// or a small one behind any, takes a side route. Its connections close when they are idle.

// transfer describes a call for that choice. The zero value needs no separation.
type transfer struct {
	isSmall, isLarge bool
	user             fairqueue.User
}

func (d *descriptor) describeTransfer(user fairqueue.User, request Message, payload []byte) transfer {
	if !d.isLimited || d.lane != laneBulk {
		return transfer{}
	}
	byteCount := len(payload)
	if d.getResponseBytes != nil {
		byteCount += d.getResponseBytes(request)
	}
	if byteCount < largeTransferBytes {
		return transfer{isSmall: true}
	}
	return transfer{isLarge: true, user: user}
}

// chooseSeparateConnection is chooseConnection for t. The caller must also call endTransfer.
func (p *Pool) chooseSeparateConnection(main route, t transfer) *clientConnection {
	p.mu.Lock()
	defer p.mu.Unlock()
	chosen := p.chooseConnectionLocked(main)
	if chosen.largeTransferCount.Load() > 0 && (t.isSmall || t.isLarge && t.user != chosen.largeTransferUser) {
		chosen.release()
		main.side = t
		chosen = p.chooseConnectionLocked(main)
	}
	if t.isLarge {
		chosen.largeTransferUser = t.user
		if chosen.largeTransferCount.Add(1) == 1 {
			chosen.linkCheck.busyTime = time.Now()
		}
		if !p.mu.isWatchingLink {
			p.mu.isWatchingLink = true
			go p.watchBusyLink()
		}
	}
	return chosen
}

func (c *clientConnection) endTransfer(t transfer) {
	if t.isLarge {
		c.largeTransferCount.Add(-1)
	}
}

// SetDefaultUser names the user of the calls whose contexts have none.
func (p *Pool) SetDefaultUser(user fairqueue.User) { p.defaultUser.Store(uint32(user)) }

// GetUser returns the user of a call with ctx.
func (p *Pool) GetUser(ctx context.Context) fairqueue.User {
	if user := fairqueue.GetUser(ctx); user != fairqueue.NoUser {
		return user
	}
	return fairqueue.User(p.defaultUser.Load())
}

// GetWeights returns those of the endpoint.
func (p *Pool) GetWeights() *fairqueue.Weights { return p.endpoint.Weights.Load() }
