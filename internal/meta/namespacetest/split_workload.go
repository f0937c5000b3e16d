package namespacetest

import (
	"fmt"
	"syscall"

	"github.com/anishathalye/porcupine"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// RunOperationWithSplits is RunOperation, but it also splits directories, changes their modes,
// and lists them page by page and from their changes. It returns the kind of the operation.
func (w *Workload) RunOperationWithSplits(client *PartitionClient) (kind string, err error) {
	directory := chooseFrom(w, w.directories)
	switch choice := w.random.IntN(24); {
	case choice == 0:
		slots, firstSlot := make([]uint32, 1+w.random.IntN(3)), w.random.Uint32N(8)
		for index := range slots {
			slots[index] = firstSlot + uint32(index)
		}
		return "split", client.SplitDirectory(directory, slots...)
	case choice == 1:
		// CheckStructure compares the modes of the partitions.
		changes := &namespacepb.AttributeChanges{Mode: new(w.random.Uint32N(0o777))}
		_, err := client.Send(client.NewRequest(&namespacepb.SetAttributes{Inode: directory, Changes: changes}), nil)
		return "chmod", err
	case choice < 4:
		return "paged listing", w.recordListing(directory, client.listPageByPage)
	case choice < 8:
		return "incremental listing", w.recordListing(directory, client.UpdateListing)
	}
	operation := w.chooseOperation()
	if request, isListing := operation.(*namespacepb.ReadDirectoryRequest); isListing {
		return "listing", w.recordListing(request.Directory, func(uint64) ([]*namespacepb.DirectoryEntry, error) {
			page, err := client.ReadDirectory(request)
			return page.GetEntries(), err
		})
	}
	return "operation", w.recordOperation(client, operation)
}

func (c *PartitionClient) listPageByPage(directory uint64) (entries []*namespacepb.DirectoryEntry, err error) {
	for afterName := []byte(nil); ; afterName = entries[len(entries)-1].Name {
		page, err := c.ReadDirectory(&namespacepb.ReadDirectoryRequest{
			Directory: directory, AfterName: afterName, Limit: 1,
		})
		if err != nil {
			return nil, err
		}
		if entries = append(entries, page.Entries...); page.End {
			return entries, nil
		}
	}
}

// recordListing records a listing as one lookup of each name. A repeated or misplaced
// name becomes an error that no linearization explains.
func (w *Workload) recordListing(directory uint64, list func(uint64) ([]*namespacepb.DirectoryEntry, error)) error {
	callTime := w.countEvent()
	entries, err := list(directory)
	returnTime := w.countEvent()
	for index, name := range []byte(workloadNames) {
		result := outcome{err: err}
		if err == nil && len(entries) > 0 && entries[0].Name[0] == name {
			result.entry, entries = entries[0].Entry, entries[1:]
		} else if err == nil {
			result.err = syscall.ENOENT
		}
		if err == nil && index == len(workloadNames)-1 && len(entries) > 0 {
			result.err = fmt.Errorf("the listing has the surplus entries %v", entries)
		}
		lookup := &namespacepb.LookupRequest{Directory: directory, Name: []byte{name}}
		w.history = append(w.history, porcupine.Operation{
			Input: lookup, Call: callTime, Output: result, Return: returnTime,
		})
	}
	return err
}
