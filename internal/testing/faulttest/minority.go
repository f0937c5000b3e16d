package faulttest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

// minorityDirectoryCount top-level directories cover several shards, so that the cut-off
// node is the former leader of some of them.
const minorityDirectoryCount = 24

// runMinority cuts off one metadata node and one mount from the other metadata nodes. Both
// still reach all storage nodes. The majority must go on saving. The cut-off mount must never
// write and never give a stale answer, and must refuse every call once its leases have expired.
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
	var fileReads errgroup.Group
	return runSteps(
		forEachDirectory(0, func(directory string) error {
			if err := os.Mkdir(directory, 0o755); err != nil {
				return err
			}
			return errors.Join(os.WriteFile(directory+"/file", []byte("old"), 0o644),
				checkContent(directory+"/file", []byte("old")))
		}),
		forEachDirectory(0, func(directory string) error { return acquireLeases(directory, &fileReads) }),
		fileReads.Wait,
		func() error { return s.CutLinks(minority, testbed.Exclude(s.Meta, minority)) },
		func() error {
			// Right after the cut, the former leader has not stepped down yet.
			observer := &minorityObserver{leaseExpiry: time.Now().Add(lease.DefaultDuration), fileReads: &fileReads}
			var group errgroup.Group
			group.Go(forEachDirectory(0, observer.checkCalls))
			group.Go(forEachDirectory(1, observer.changeDirectory))
			return group.Wait()
		},
		forEachDirectory(0, (&minorityObserver{fileReads: &fileReads}).checkCalls),
		s.Heal,
		func() error { return s.StartStoppedNodes(s.ctx) },
		fileReads.Wait,
		forEachDirectory(0, func(directory string) error { return checkContent(directory+"/file", []byte("new")) }),
	)
}

// minorityRead is a call that a lease may answer.
type minorityRead struct {
	name string
	// changedName is the entry whose change by the majority alters the answer.
	changedName string
	// run reports whether its answer is the one from before that change.
	// It adds the check of an opened file's content to fileReads.
	run func(directory string, fileReads *errgroup.Group) (isOld bool, err error)
}

var minorityReads = []minorityRead{
	{"open", "file", openOldFile},
	{"lookup", "added", func(directory string, _ *errgroup.Group) (bool, error) {
		return checkAbsence(directory + "/added")
	}},
	{"lookup of an unchanged name", "absent", func(directory string, _ *errgroup.Group) (bool, error) {
		return checkAbsence(directory + "/absent")
	}},
	{"list", "added", func(directory string, _ *errgroup.Group) (bool, error) {
		entries, err := os.ReadDir(directory)
		return len(entries) == 1 && entries[0].Name() == "file", err
	}},
}

// openOldFile reads in the background. If the lease expires right after the open, the
// read waits for the end of the outage, as every call on an open file does.
func openOldFile(directory string, fileReads *errgroup.Group) (isOpen bool, err error) {
	file, err := os.Open(directory + "/file")
	if err != nil {
		return false, err
	}
	fileReads.Go(func() error {
		defer file.Close()
		if content, err := io.ReadAll(file); err != nil || string(content) != "old" {
			return errors.Join(fmt.Errorf("read %q from %s, expected \"old\"", content, file.Name()), err)
		}
		return nil
	})
	return true, nil
}

func checkAbsence(path string) (isAbsent bool, err error) {
	if _, err = os.Lstat(path); errors.Is(err, syscall.ENOENT) {
		return true, nil
	}
	return false, err
}

// acquireLeases runs each read twice, because only a repeated lookup leases an absent name in a new directory.
func acquireLeases(directory string, fileReads *errgroup.Group) error {
	for _, read := range slices.Repeat(minorityReads, 2) {
		if isOld, err := read.run(directory, fileReads); err != nil || !isOld {
			return errors.Join(fmt.Errorf("%s in %s gave no correct answer before the cut", read.name, directory), err)
		}
	}
	return nil
}

// minorityObserver compares the answers of the cut-off mount with the changes of the majority.
type minorityObserver struct {
	// Every call that starts after leaseExpiry must be refused.
	leaseExpiry time.Time
	// changed has the base name of a directory joined with that of an entry, once the entry's change has returned.
	changed sync.Map
	// fileReads ends once the links are healed.
	fileReads *errgroup.Group
}

func (o *minorityObserver) changeDirectory(directory string) error {
	var group errgroup.Group
	for _, name := range []string{"file", "added"} {
		group.Go(func() error {
			defer o.changed.Store(filepath.Join(filepath.Base(directory), name), true)
			return os.WriteFile(filepath.Join(directory, name), []byte("new"), 0o644)
		})
	}
	return group.Wait()
}

// checkCalls expects a create to be refused immediately, and each read to be correct until it is refused.
func (o *minorityObserver) checkCalls(directory string) error {
	var group errgroup.Group
	group.Go(func() error { return checkRefusal("create", directory, os.WriteFile(directory+"/created", nil, 0o644)) })
	for _, read := range minorityReads {
		group.Go(func() error { return o.repeatUntilRefused(read, directory) })
	}
	return group.Wait()
}

func (o *minorityObserver) repeatUntilRefused(read minorityRead, directory string) error {
	const readInterval = 5 * time.Millisecond
	for ; ; time.Sleep(readInterval) {
		_, isChanged := o.changed.Load(filepath.Join(filepath.Base(directory), read.changedName))
		isExpired := time.Now().After(o.leaseExpiry)
		isOld, err := read.run(directory, o.fileReads)
		if err != nil || isExpired {
			return checkRefusal(read.name, directory, err)
		}
		// The mount cannot have learned of the change, so only the old answer is possible.
		if isChanged || !isOld {
			return fmt.Errorf("%s in %s on the minority side gave a stale or wrong answer: isChanged=%t, isOld=%t",
				read.name, directory, isChanged, isOld)
		}
	}
}

func checkRefusal(call, directory string, err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ETIMEDOUT) {
		return nil
	}
	return fmt.Errorf("%s in %s on the minority side returned %q, expected EIO or ETIMEDOUT",
		call, directory, fmt.Sprint(err))
}
