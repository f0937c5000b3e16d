package faulttest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const (
	mountLinkSessionTimeout = 10 * time.Second
	// mountLinkDirectoryCount top-level directories per mount cover the shards of every metadata node.
	mountLinkDirectoryCount = 16
)

func configureMountLinks(_ testbed.Node, file *config.File) {
	file.Meta.SessionTimeout.Duration = mountLinkSessionTimeout
}

// runMountLinks cuts each mount but the first from one metadata node and one storage node. The
// nodes and the direction differ between the mounts. No call may fail, and no lock may be lost.
func (s *session) runMountLinks() error {
	injections := []func(mount, servers []testbed.Node) error{
		s.CutLinks, s.DropPackets, func(mount, servers []testbed.Node) error { return s.DropPackets(servers, mount) },
	}
	offset, cutMounts := s.random.IntN(len(injections)), s.Mounts[1:min(len(s.Mounts), 1+len(s.Meta), 1+len(s.Storage))]
	var pairs []*mountPair
	for _, mount := range cutMounts {
		pair := &mountPair{name: mount.Name, cutRoot: s.GetMountPath(mount), healthyRoot: s.MountPaths[0]}
		locked, err := openLocked(filepath.Join(pair.cutRoot, mount.Name))
		if err != nil {
			return err
		}
		defer locked.Close()
		if err := pair.exchangeFiles(); err != nil {
			return err
		}
		pairs = append(pairs, pair)
	}
	for index := range cutMounts {
		inject := injections[(index+offset)%len(injections)]
		if err := inject(cutMounts[index:index+1], []testbed.Node{s.Meta[index], s.Storage[index]}); err != nil {
			return err
		}
	}
	var group errgroup.Group
	startTime := time.Now()
	for index, pair := range pairs {
		group.Go(func() error { return s.checkCutMount(pair) })
		group.Go(func() error { return s.checkNamingDelay(cutMounts[index:index+1], startTime) })
	}
	group.Go(func() error { return s.waitUntilStatusNames(cutMounts, "to metadata nodes fail") })
	return group.Wait()
}

// checkCutMount uses a mount for longer than its session would last without a renewal.
func (s *session) checkCutMount(pair *mountPair) error {
	pair.fastestRecalls = [mountLinkDirectoryCount]time.Duration{}
	var longestRound time.Duration
	for endTime := time.Now().Add(mountLinkSessionTimeout * 3 / 2); time.Now().Before(endTime); {
		startTime := time.Now()
		if err := errors.Join(pair.exchangeFiles(), testbed.Sleep(s.ctx, 200*time.Millisecond)); err != nil {
			return err
		}
		longestRound = max(longestRound, time.Since(startTime))
	}
	recallTime := slices.Max(pair.fastestRecalls[:])
	fmt.Fprintf(s.options.Output, "%s: %d rounds, the longest in %v; recalls took %v in the slowest directory\n",
		pair.name, pair.roundCount, longestRound, recallTime)
	if recallTime > lease.DefaultDuration*3/4 {
		return fmt.Errorf("every change in one directory waited %v for the leases of %s", recallTime, pair.name)
	}
	if _, err := openLocked(filepath.Join(pair.healthyRoot, pair.name)); !errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("a lock that %s holds returned %q, expected EWOULDBLOCK", pair.name, fmt.Sprint(err))
	}
	return nil
}

func openLocked(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// mountPair is a mount with cut links and a healthy one.
type mountPair struct {
	name, cutRoot, healthyRoot string
	roundCount                 int
	// fastestRecalls has, per directory, the fastest change of a file that the cut mount had just read.
	fastestRecalls [mountLinkDirectoryCount]time.Duration
}

func (p *mountPair) exchangeFiles() error {
	p.roundCount++
	var group errgroup.Group
	for index := range mountLinkDirectoryCount {
		group.Go(func() error { return p.exchangeFile(index) })
	}
	return group.Wait()
}

// exchangeFile makes each mount read a version of a new file that the other has saved.
func (p *mountPair) exchangeFile(directoryIndex int) error {
	path := fmt.Sprintf("%s-%d/%d", p.name, directoryIndex, p.roundCount)
	cutPath, healthyPath := filepath.Join(p.cutRoot, path), filepath.Join(p.healthyRoot, path)
	const repeatCount = 1000
	first, second := slices.Repeat([]byte(cutPath), repeatCount), slices.Repeat([]byte(healthyPath), repeatCount)
	return runSteps(
		func() error { return os.MkdirAll(filepath.Dir(cutPath), 0o755) },
		func() error { return os.WriteFile(cutPath, first, 0o644) },
		func() error { return checkContent(healthyPath, first) },
		func() error { return checkContent(cutPath, first) },
		func() error {
			startTime, fastest := time.Now(), &p.fastestRecalls[directoryIndex]
			err := os.Chmod(healthyPath, 0o600)
			if duration := time.Since(startTime); *fastest == 0 || duration < *fastest {
				*fastest = duration
			}
			return err
		},
		func() error { return os.WriteFile(healthyPath, second, 0o644) },
		func() error { return checkContent(cutPath, second) },
	)
}
