package faulttest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const corruptionFileCount = 60

// runCorruption damages two replicas and all disk caches, and expects right bytes and
// repair. Then it damages every replica, and expects right bytes or EIO.
func (s *session) runCorruption() error {
	contents := make([][]byte, corruptionFileCount)
	source := rand.NewChaCha8([32]byte{})
	for index := range contents {
		contents[index] = make([]byte, 1+s.random.IntN(1<<(9+index%15)))
		_, _ = source.Read(contents[index]) // ChaCha8.Read never fails.
	}
	forEachFile := func(mountIndex int, action func(path string, content []byte) error) func() error {
		return func() error {
			var group errgroup.Group
			for index, content := range contents {
				group.Go(func() error {
					return action(filepath.Join(s.MountPaths[mountIndex], fmt.Sprint(index)), content)
				})
			}
			return group.Wait()
		}
	}
	damageAndRead := func(damage func(
		[]testbed.Node, *rand.Rand,
	) error, storage []testbed.Node, check func(string, []byte) error) func() error {
		return func() error {
			return runSteps(
				func() error { return s.Kill(s.Mounts) },
				func() error { return damage(slices.Concat(storage, s.Mounts), s.random) },
				func() error { return s.StartStoppedNodes(s.ctx) },
				forEachFile(1, check),
			)
		}
	}
	var failureCount atomic.Int64
	checkContentOrEIO := func(path string, content []byte) error {
		err := checkContent(path, content)
		if errors.Is(err, syscall.EIO) {
			failureCount.Add(1)
			return nil
		}
		return err
	}
	// Each round damages another pair of nodes, so it would lose blocks that repair had missed.
	return runSteps(
		forEachFile(0, func(path string, content []byte) error { return os.WriteFile(path, content, 0o644) }),
		forEachFile(1, checkContent),
		damageAndRead(s.FlipBits, s.Storage[0:2], checkContent), s.waitUntilRepaired,
		damageAndRead(s.TruncateFiles, s.Storage[2:4], checkContent), s.waitUntilRepaired,
		damageAndRead(s.FlipBits, s.Storage[3:5], checkContent), s.waitUntilRepaired,
		damageAndRead(s.FlipBits, s.Storage, checkContentOrEIO),
		func() error {
			fmt.Fprintf(s.options.Output, "with every replica damaged, %d of %d files gave EIO\n",
				failureCount.Load(), len(contents))
			if failureCount.Load() == 0 {
				return errors.New("no read failed, so the damage missed the blocks")
			}
			if s.RunCommand(s.ctx, "fsck") == nil {
				return errors.New("fsck reports no damage although reads fail")
			}
			return nil
		},
	)
}

// checkContent also verifies the bytes that precede a failed read.
func checkContent(path string, expected []byte) error {
	actual, err := os.ReadFile(path)
	if !bytes.HasPrefix(expected, actual) || (err == nil && len(actual) != len(expected)) {
		return fmt.Errorf("%s returned %d bytes that differ from the %d saved", path, len(actual), len(expected))
	}
	return err
}
