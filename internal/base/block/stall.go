package block

import "context"

type stallObserverKey struct{}

// WithStallObserver returns a context for a get of a block. The get calls observe,
// possibly many times, when it has run out of nodes to ask and begins to wait.
func WithStallObserver(ctx context.Context, observe func()) context.Context {
	return context.WithValue(ctx, stallObserverKey{}, observe)
}

// ReportStall calls the observer of ctx, if it has one.
func ReportStall(ctx context.Context) {
	if observe, exists := ctx.Value(stallObserverKey{}).(func()); exists {
		observe()
	}
}
