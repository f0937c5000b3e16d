package controlclient

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
)

// WaitForClusterVersion returns once the client's map has at least the cluster
// version format, and fails after timeout. A session must keep the map current.
func (c *Client) WaitForClusterVersion(ctx context.Context, format version.Format, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		current, changed := c.WatchMap()
		actual := current.Record().GetClusterVersion()
		if actual >= format {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fserr.New(fserr.Unavailable,
				"the cluster version is %d, and release %s needs %d; "+
					"upgrade the servers that 'vulcan status' names first",
				actual, version.Release, format)
		}
	}
}
