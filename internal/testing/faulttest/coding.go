package faulttest

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const codingBatchFileCount = 6

var codingFaults = []string{"kill", "power-loss", "bit-flip", "drain", "empty-disk"}

// codedFiles are files all of whose blocks are long enough to be coded. A seed determines their contents.
type codedFiles struct {
	session *session
	// seeds has the seed of each file, by name.
	seeds map[string]uint64
}

func generateCodedContent(seed uint64) []byte {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)})
	lastBlockLength := fragment.MinBlockLength + rand.New(source).IntN(block.MaxSize-fragment.MinBlockLength)
	content := make([]byte, int(seed%2)*block.MaxSize+lastBlockLength)
	_, _ = io.ReadFull(source, content) // ChaCha8.Read never fails.
	return content
}

// saveBatch adds files, and replaces one. Every third has the bytes of an earlier file, which may be coded or garbage.
func (f *codedFiles) saveBatch() error {
	s := f.session
	for index := range codingBatchFileCount {
		name, seed := fmt.Sprint("coded-", len(f.seeds)), uint64(len(f.seeds))
		if index%3 == 2 {
			seed = s.random.Uint64N(seed)
		}
		if index == codingBatchFileCount-1 {
			name = fmt.Sprint("coded-", s.random.IntN(len(f.seeds)))
		}
		if err := os.WriteFile(filepath.Join(s.MountPaths[0], name), generateCodedContent(seed), 0o644); err != nil {
			return err
		}
		f.seeds[name] = seed
	}
	return nil
}

func (f *codedFiles) checkAll() error {
	var reads errgroup.Group
	reads.SetLimit(codingBatchFileCount)
	for name, seed := range f.seeds {
		reads.Go(func() error {
			return checkContent(filepath.Join(f.session.MountPaths[1], name), generateCodedContent(seed))
		})
	}
	return reads.Wait()
}

// checkWithout reads all files, through empty caches, while nodeCount storage nodes are down.
func (f *codedFiles) checkWithout(nodeCount int) error {
	s := f.session
	return runSteps(
		func() error { return s.Kill(s.Mounts) },
		func() error { return s.EraseDisks(s.Mounts) },
		func() error { return s.StartStoppedNodes(s.ctx) },
		func() error { return s.Kill(s.chooseNodes(s.Storage, nodeCount)) },
		f.checkAll,
		func() error { return s.StartStoppedNodes(s.ctx) },
		s.waitUntilRepaired,
	)
}

// runCoding injects each fault while new blocks are converted, under the load of random.
func (s *session) runCoding() error {
	if len(s.Storage) <= placement.MinCodingNodeCount {
		return fmt.Errorf("storage=%d must exceed %d, so that a node can be drained",
			len(s.Storage), placement.MinCodingNodeCount)
	}
	files := &codedFiles{session: s, seeds: make(map[string]uint64)}
	disturb := func() error {
		for deadline := time.Now().Add(s.options.Duration); ; {
			for _, index := range s.random.Perm(len(codingFaults)) {
				name := codingFaults[index]
				err := runSteps(files.saveBatch, func() error { return s.sleepUpTo(time.Second) },
					func() error { return s.applyFault(name) })
				if err != nil {
					return fmt.Errorf("fault %s: %w", name, err)
				}
			}
			if time.Now().After(deadline) {
				return nil
			}
		}
	}
	waitForConversion := func() error {
		return s.RunCommand(s.ctx, "coding", "status", "--wait", testbed.RecoveryTimeout.String())
	}
	return runSteps(
		func() error { return s.RunCommand(s.ctx, "coding", "enable", "--after", "0s") },
		func() error { return s.checkWorkloadDuring(disturb, false) },
		files.saveBatch,
		func() error { return files.checkWithout(placement.CopyCount - 1) },
		waitForConversion,
		func() error {
			if status, err := s.GetStatus(s.ctx); err != nil || status.Coding.GetCodedBytes() == 0 {
				return errors.Join(errors.New("no block is coded"), err)
			}
			return nil
		},
		func() error { return files.checkWithout(fragment.ParityCount) },
		func() error { return s.RunCommand(s.ctx, "coding", "disable") },
		func() error { return files.checkWithout(placement.CopyCount - 1) },
		waitForConversion,
	)
}
