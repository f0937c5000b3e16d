package namespacetest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/anishathalye/porcupine"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// workloadNames has the one-byte names of a Workload, in order.
const workloadNames = "ab"

// Caller sends one call at a time, and retries it until its result is definite.
type Caller interface {
	Lookup(directory uint64, name string) (*namespacepb.Entry, error)
	ReadDirectory(request *namespacepb.ReadDirectoryRequest) (*namespacepb.ReadDirectoryResponse, error)
	// NewRequest returns the next request for an operation such as *namespacepb.Create.
	NewRequest(operation any) *namespacepb.MutateRequest
	Send(request *namespacepb.MutateRequest, directorySlot *uint32) (*namespacepb.MutateResponse, error)
}

// Workload sends random operations on so few names that most of them conflict,
// and records their history. Its callers must be coroutines.
type Workload struct {
	random      *rand.Rand
	directories []uint64
	entries     []*namespacepb.Entry
	history     []porcupine.Operation
	// targets has the entry that each name received last. It may have been removed since.
	targets map[entryName]*namespacepb.Entry
	// eventCount orders the calls and returns.
	eventCount int64
}

// NewWorkload returns a workload for an empty namespace.
func NewWorkload(random *rand.Rand) *Workload {
	return &Workload{random: random, directories: []uint64{Root}, targets: make(map[entryName]*namespacepb.Entry)}
}

// CheckHistory returns an error unless the history is linearizable. The error
// lists the operations around the point where no linearization continues.
func (w *Workload) CheckHistory() error {
	const contextCount = 6
	result, info := porcupine.CheckOperationsVerbose(namespaceModel, w.history, 0)
	if result == porcupine.Ok {
		return nil
	}
	var description string
	longest := slices.MaxFunc(info.PartialLinearizations()[0], func(a, b []int) int { return len(a) - len(b) })
	for index := max(len(longest)-contextCount, 0); index < min(len(longest)+contextCount, len(w.history)); index++ {
		operation := w.history[index]
		description += fmt.Sprintf("\nlinearized=%t [%d, %d] %s",
			slices.Contains(longest, index), operation.Call, operation.Return,
			namespaceModel.DescribeOperation(operation.Input, operation.Output))
	}
	return fmt.Errorf("the history is not linearizable:%s", description)
}

func chooseFrom[T any](w *Workload, candidates []T) T {
	return candidates[w.random.IntN(len(candidates))]
}

func (w *Workload) chooseName() (uint64, []byte) {
	return chooseFrom(w, w.directories), []byte{chooseFrom(w, []byte(workloadNames))}
}

func (w *Workload) chooseOperation() any {
	directory, name := w.chooseName()
	switch choice := w.random.IntN(20); {
	case choice < 3 && len(w.directories) < 6:
		return &namespacepb.Create{Directory: directory, Name: name, Mode: syscall.S_IFDIR}
	case choice < 4 || len(w.entries) == 0:
		return &namespacepb.Create{
			Directory: directory, Name: name, Mode: chooseFrom(w, []uint32{syscall.S_IFREG, syscall.S_IFDIR}),
		}
	case choice < 6:
		if entry := chooseFrom(w, w.entries); !entry.IsDirectory() {
			return &namespacepb.Link{Directory: directory, Name: name, Entry: entry}
		}
		return &namespacepb.Remove{Directory: directory, Name: name}
	case choice < 8:
		return &namespacepb.Remove{Directory: directory, Name: name, IsDirectory: choice == 7}
	case choice < 16:
		rename := &namespacepb.Rename{
			SourceDirectory: directory, SourceName: name, NoReplace: choice == 8, Exchange: choice == 9 || choice == 10,
		}
		if rename.DestinationDirectory, rename.DestinationName = w.chooseName(); w.random.IntN(2) == 0 {
			rename.SourceHint = chooseFrom(w, w.entries)
		}
		return rename
	case choice < 18:
		return &namespacepb.LookupRequest{Directory: directory, Name: name}
	default:
		return &namespacepb.ReadDirectoryRequest{Directory: directory}
	}
}

// RunOperation sends one operation and returns its error.
func (w *Workload) RunOperation(caller Caller) error {
	return w.recordOperation(caller, w.chooseOperation())
}

// RunLookup is RunOperation for a caller that only reads.
func (w *Workload) RunLookup(caller Caller) error {
	directory, name := w.chooseName()
	return w.recordOperation(caller, &namespacepb.LookupRequest{Directory: directory, Name: name})
}

func (w *Workload) recordOperation(caller Caller, input any) error {
	callTime := w.countEvent()
	var result outcome
	switch operation := input.(type) {
	case *namespacepb.LookupRequest:
		result.entry, result.err = caller.Lookup(operation.Directory, string(operation.Name))
	case *namespacepb.ReadDirectoryRequest:
		response, err := caller.ReadDirectory(operation)
		result.listing, result.err = response.GetEntries(), err
	default:
		result = w.mutate(caller, caller.NewRequest(operation))
	}
	w.history = append(w.history, porcupine.Operation{
		Input: input, Call: callTime, Output: result, Return: w.countEvent(),
	})
	return result.err
}

func (w *Workload) countEvent() int64 {
	w.eventCount++
	return w.eventCount
}

func (w *Workload) mutate(caller Caller, request *namespacepb.MutateRequest) outcome {
	var directorySlot *uint32
	if request.GetCreate().GetMode() == syscall.S_IFDIR {
		directorySlot = new(w.random.Uint32N(8))
	}
	if w.random.IntN(3) > 0 {
		w.addHints(request)
	}
	response, err := caller.Send(request, directorySlot)
	if err != nil {
		return outcome{err: err}
	}
	w.recordTarget(request, response.Entry)
	if request.GetCreate() != nil {
		if w.entries = append(w.entries, response.Entry); response.Entry.IsDirectory() {
			w.directories = append(w.directories, response.Entry.Inode)
		}
	}
	for _, attributes := range []*namespacepb.Attributes{response.State.GetAttributes(), response.ReplacedAttributes} {
		if attributes.IsDirectory() && attributes.LinkCount == 0 {
			w.directories = slices.DeleteFunc(w.directories, func(directory uint64) bool {
				return directory == attributes.Inode
			})
		}
	}
	return outcome{entry: response.Entry}
}

// ReadDirectory implements Caller.
func (c *Client) ReadDirectory(request *namespacepb.ReadDirectoryRequest) (*namespacepb.ReadDirectoryResponse, error) {
	return Read(c.Cluster, request.Directory, namespace.Reader.ReadDirectory, request)
}
