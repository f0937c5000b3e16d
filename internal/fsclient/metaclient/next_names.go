package metaclient

import "context"

// PathContext is the context of a lookup that is one step of a path walk. If the lookup finds a directory on another
// shard, the call that reads that directory also leases the next component, so that its lookup needs no call.
type PathContext interface {
	context.Context
	// PredictNextName returns the component that probably follows directoryName, or "". It may take a system call.
	PredictNextName(directoryName string) string
}

// predictNextNames returns LeaseRequest.FurtherNames for the read of a directory. directoryName may be "".
func predictNextNames(ctx context.Context, directoryName string) [][]byte {
	if walk, isPathWalk := ctx.(PathContext); isPathWalk && directoryName != "" {
		if name := walk.PredictNextName(directoryName); name != "" {
			return [][]byte{[]byte(name)}
		}
	}
	return nil
}
