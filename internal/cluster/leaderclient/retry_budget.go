package leaderclient

import (
	"context"
	"time"
)

// A node that refuses a call as Overloaded has a full queue. A client then sends it few retries,
// however many of its calls wait, so that refusals take a small part of the node's time.
const (
	// minOverloadRetryInterval paces the retries to a node that answers no call of this client.
	minOverloadRetryInterval = 100 * time.Millisecond
	// maxRetryTokens bounds the retries that earlier answers allow at once.
	maxRetryTokens = 16
)

// retryBudget limits a client's retries to one overloaded node. Each call that the node
// does not refuse allows one. That includes a failed call, so the waiting calls soon leave a dead node.
type retryBudget struct {
	tokens chan struct{}
	// turn is held by the call that waits for the next token.
	turn chan struct{}
}

func newRetryBudget() *retryBudget {
	return &retryBudget{tokens: make(chan struct{}, maxRetryTokens), turn: make(chan struct{}, 1)}
}

// addRetryToken does nothing until the node has refused a call.
func (n *nodeState) addRetryToken() {
	if budget := n.retryBudget.Load(); budget != nil {
		select {
		case budget.tokens <- struct{}{}:
		default:
		}
	}
}

// waitForRetryToken returns when a refused call may be sent again, or at the end of ctx or deadline.
func (n *nodeState) waitForRetryToken(ctx context.Context, deadline time.Time) {
	if n.retryBudget.Load() == nil {
		n.retryBudget.CompareAndSwap(nil, newRetryBudget())
	}
	budget := n.retryBudget.Load()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case budget.turn <- struct{}{}:
		defer func() { <-budget.turn }()
	case <-ctx.Done():
		return
	}
	select {
	case <-budget.tokens:
	case <-time.After(minOverloadRetryInterval):
	case <-ctx.Done():
	}
}
