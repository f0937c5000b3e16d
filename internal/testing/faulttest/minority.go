package faulttest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

// minorityDirectoryCount top-level directories cover several shards, so that the cut-off
// node is the former leader of some of them.
const minorityDirectoryCount = 24

// runMinority cuts off one metadata node and one mount from the other metadata nodes. Both
// still reach all storage nodes. The majority must go on saving, and every open and write
// through the cut-off mount must fail.
func (s *session) runMinority() error {
	minority := append(s.chooseMinority(), s.Mounts[0])
	forEachDirectory := func(mountIndex int, action func(directory string) error) func() error {
		return func() error {
			var group errgroup.Group
			for index := range minorityDirectoryCount {
				group.Go(func() error { return action(filepath.Join(s.MountPaths[mountIndex], fmt.Sprint(index))) })
			}
			return group.Wait()
		}
	}
	return runSteps(
		forEachDirectory(0, func(directory string) error {
			if err := os.Mkdir(directory, 0o755); err != nil {
				return err
			}
			return errors.Join(os.WriteFile(directory+"/file", []byte("old"), 0o644), checkContent(directory+"/file", []byte("old")))
		}),
		func() error { return s.CutLinks(minority, testbed.Exclude(s.Meta, minority)) },
		func() error {
			// Right after the cut, the former leader has not stepped down yet.
			var group errgroup.Group
			group.Go(forEachDirectory(0, checkRefusals))
			group.Go(forEachDirectory(1, func(directory string) error { return os.WriteFile(directory+"/file", []byte("new"), 0o644) }))
			return group.Wait()
		},
		forEachDirectory(0, checkRefusals),
		s.Heal,
		func() error { return s.StartStoppedNodes(s.ctx) },
		forEachDirectory(0, func(directory string) error { return checkContent(directory+"/file", []byte("new")) }),
	)
}

// checkRefusals expects an open, a lookup of an absent name, a listing and a create to fail without an answer.
func checkRefusals(directory string) error {
	calls := map[string]func() error{
		"open":   func() error { _, err := os.ReadFile(directory + "/file"); return err },
		"lookup": func() error { _, err := os.Lstat(directory + "/absent"); return err },
		"list":   func() error { _, err := os.ReadDir(directory); return err },
		"create": func() error { return os.WriteFile(directory+"/created", nil, 0o644) },
	}
	var group errgroup.Group
	for name, call := range calls {
		group.Go(func() error {
			if err := call(); !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ETIMEDOUT) {
				return fmt.Errorf("%s in %s on the minority side returned %q, expected EIO or ETIMEDOUT", name, directory, fmt.Sprint(err))
			}
			return nil
		})
	}
	return group.Wait()
}
