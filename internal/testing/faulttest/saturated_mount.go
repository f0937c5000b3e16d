package faulttest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const (
	// saturatedQueueDelay exceeds the timeout of a client's link reports.
	saturatedQueueDelay = 4 * time.Second
	uploaderCount       = 16
	uploadBytes         = 1 << 20
	// steadyNamingDuration is the time for which each status must name the mount, once one has.
	steadyNamingDuration = 30 * time.Second
)

// runSaturatedMount limits the bandwidth of a mount whose uploads fill the queue of its link.
func (s *session) runSaturatedMount() error {
	target := s.Mounts[len(s.Mounts)-1:]
	return s.runPartialFault(target, func() error {
		for index := range uploaderCount {
			go rewriteFile(s.ctx, filepath.Join(s.GetMountPath(target[0]), fmt.Sprint("upload-", index)))
		}
		return s.LimitBandwidthWithQueue(target, 1, saturatedQueueDelay)
	}, func() error { return s.checkSteadyNaming(target[0]) })
}

// rewriteFile keeps saving new content at path, until ctx ends. The saves may fail.
func rewriteFile(ctx context.Context, path string) {
	content := make([]byte, uploadBytes)
	for testbed.Sleep(ctx, 10*time.Millisecond) == nil {
		_, _ = rand.Read(content)
		_ = os.WriteFile(path, content, 0o600)
	}
}

// checkSteadyNaming fails if a status within steadyNamingDuration does not name node.
func (s *session) checkSteadyNaming(node testbed.Node) error {
	stopMonitor := s.startStatusMonitor()
	err := testbed.Sleep(s.ctx, steadyNamingDuration)
	namesNode := func(problem *controlpb.Problem) bool { return isNamed(problem, node.Name) }
	for index, sample := range stopMonitor() {
		if sample.status != nil && !slices.ContainsFunc(sample.status.Problems, namesNode) {
			err = errors.Join(err, fmt.Errorf("status sample %d no longer names %s", index, node.Name))
		}
	}
	return err
}
