package faulttest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const (
	mountRestartCount      = 3
	mountPointPollInterval = 200 * time.Microsecond
)

// restartMountRepeatedly fails if a restart exposes the local directory beneath the mount point,
// where saves would succeed and be lost. The workload cannot see that: its paths are relative to
// a descriptor of the mount.
func (s *session) restartMountRepeatedly() (err error) {
	target := s.chooseNodes(s.Mounts, 1)
	ctx, cancel := context.WithCancel(s.ctx)
	var group errgroup.Group
	group.Go(func() error { return watchMountPoint(ctx, s.GetMountPath(target[0])) })
	for range mountRestartCount {
		err = errors.Join(err, s.Kill(target), s.StartStoppedNodes(s.ctx))
	}
	cancel()
	return errors.Join(err, group.Wait())
}

func watchMountPoint(ctx context.Context, path string) error {
	for testbed.Sleep(ctx, mountPointPollInterval) == nil {
		var statistics unix.Statfs_t
		if unix.Statfs(path, &statistics) == nil && statistics.Type != unix.FUSE_SUPER_MAGIC {
			return fmt.Errorf("%s was a local directory during the restart of its mount", path)
		}
	}
	return nil
}
