package procfs

import (
	"context"
	"slices"
)

type threadsKey struct{}

// threadList is the value of threadsKey.
type threadList struct {
	threads []ThreadID
	parent  context.Context
}

// WithThreads returns a context for changes that are made on behalf of threads.
func WithThreads(ctx context.Context, threads ...ThreadID) context.Context {
	return context.WithValue(ctx, threadsKey{}, threadList{threads, ctx})
}

// GetThreads returns the argument of WithThreads. If all editors of a file have exited or are unknown, it
// adds the thread that saves it, which has inherited their descriptor.
func GetThreads(ctx context.Context) []ThreadID {
	list, isSet := ctx.Value(threadsKey{}).(threadList)
	isRunning := func(thread ThreadID) bool { return thread != 0 && !HasExited(thread) }
	if !isSet || slices.ContainsFunc(list.threads, isRunning) {
		return list.threads
	}
	return slices.Concat(list.threads, GetThreads(list.parent))
}
