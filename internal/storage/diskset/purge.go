package diskset

import (
	"context"
	"fmt"
	"sync"
)

// Purge purges the disks in parallel, and returns the result for each of Options.Directories.
func (set *Set) Purge(ctx context.Context, pace func(context.Context, int) error) []error {
	failures := make([]error, len(set.slots))
	var workers sync.WaitGroup
	for index, slot := range set.slots {
		attached := slot.findDisk()
		if attached == nil {
			failures[index] = fmt.Errorf("the disk is detached: %s", *slot.fault.Load())
			continue
		}
		workers.Go(func() {
			_, failures[index] = callDisk(attached, func(disk *disk) (struct{}, error) {
				return struct{}{}, disk.store.Purge(ctx, pace)
			})
		})
	}
	workers.Wait()
	return failures
}
