package txn_test

import (
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
)

var seedCount = flag.Uint64("seeds", 150, "number of seeds of TestNamespaceIsLinearizable")

// workload sends random operations on so few names that most of them conflict.
type workload struct {
	*namespacetest.Cluster
	directories []uint64
	entries     []*namespacepb.Entry
	history     []porcupine.Operation
	activeCount int
}

func TestNamespaceIsLinearizable(t *testing.T) {
	const clientCount, operationCount = 4, 60
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := &workload{Cluster: namespacetest.NewCluster(t, 1+int(seed%4), seed), directories: []uint64{namespacetest.Root}, activeCount: clientCount}
			for range clientCount {
				client := w.NewClient()
				w.Go(func() {
					for range operationCount {
						w.runOperation(client)
					}
					w.activeCount--
				})
			}
			if seed%3 != 0 {
				w.FaultProbability = 0.03
				w.Go(w.changeLeaders)
			}
			w.Run()
			w.CheckStructure()
			w.checkHistory()
		})
	}
}

// checkHistory fails with the operations around the point where no linearization continues.
func (w *workload) checkHistory() {
	const contextCount = 6
	result, info := porcupine.CheckOperationsVerbose(namespaceModel, w.history, 0)
	if result == porcupine.Ok {
		return
	}
	longest := slices.MaxFunc(info.PartialLinearizations()[0], func(a, b []int) int { return len(a) - len(b) })
	for index := max(len(longest)-contextCount, 0); index < min(len(longest)+contextCount, len(w.history)); index++ {
		operation := w.history[index]
		w.T.Logf("linearized=%t [%d, %d] %s", slices.Contains(longest, index), operation.Call, operation.Return,
			namespaceModel.DescribeOperation(operation.Input, operation.Output))
	}
	w.T.Fatal("the history is not linearizable")
}

func (w *workload) changeLeaders() {
	for w.activeCount > 0 {
		shard := w.Shards[w.Random.IntN(len(w.Shards))]
		switch w.Yield(); w.Random.IntN(40) {
		case 0:
			shard.ChangeLeader()
		case 1, 2, 3, 4:
			_ = shard.Driver.Recover(w.T.Context())
		}
	}
}

func chooseFrom[T any](w *workload, candidates []T) T {
	return candidates[w.Random.IntN(len(candidates))]
}

func (w *workload) chooseName() (uint64, []byte) {
	return chooseFrom(w, w.directories), []byte{chooseFrom(w, []byte("ab"))}
}

func (w *workload) chooseOperation() any {
	directory, name := w.chooseName()
	switch choice := w.Random.IntN(20); {
	case choice < 3 && len(w.directories) < 6:
		return &namespacepb.Create{Directory: directory, Name: name, Mode: syscall.S_IFDIR}
	case choice < 4 || len(w.entries) == 0:
		return &namespacepb.Create{Directory: directory, Name: name, Mode: chooseFrom(w, []uint32{syscall.S_IFREG, syscall.S_IFDIR})}
	case choice < 6:
		if entry := chooseFrom(w, w.entries); !entry.IsDirectory() {
			return &namespacepb.Link{Directory: directory, Name: name, Entry: entry}
		}
		return &namespacepb.Remove{Directory: directory, Name: name}
	case choice < 8:
		return &namespacepb.Remove{Directory: directory, Name: name, IsDirectory: choice == 7}
	case choice < 16:
		rename := &namespacepb.Rename{SourceDirectory: directory, SourceName: name, NoReplace: choice == 8, Exchange: choice == 9 || choice == 10}
		if rename.DestinationDirectory, rename.DestinationName = w.chooseName(); w.Random.IntN(2) == 0 {
			rename.SourceHint = chooseFrom(w, w.entries)
		}
		return rename
	case choice < 18:
		return &namespacepb.LookupRequest{Directory: directory, Name: name}
	default:
		return &namespacepb.ReadDirectoryRequest{Directory: directory}
	}
}

func (w *workload) runOperation(client *namespacetest.Client) {
	input, callTime := w.chooseOperation(), w.Now()
	var result outcome
	switch operation := input.(type) {
	case *namespacepb.LookupRequest:
		result.entry, result.err = client.Lookup(operation.Directory, string(operation.Name))
	case *namespacepb.ReadDirectoryRequest:
		response, err := namespacetest.Read(w.Cluster, operation.Directory, namespace.Reader.ReadDirectory, operation)
		result.listing, result.err = response.GetEntries(), err
	default:
		result = w.mutate(client, client.NewRequest(operation))
	}
	w.history = append(w.history, porcupine.Operation{Input: input, Call: callTime, Output: result, Return: w.Now()})
}

func (w *workload) mutate(client *namespacetest.Client, request *namespacepb.MutateRequest) outcome {
	var directorySlot *uint32
	if request.GetCreate().GetMode() == syscall.S_IFDIR {
		directorySlot = new(w.Random.Uint32N(8))
	}
	response, err := client.Send(request, directorySlot)
	if err != nil {
		return outcome{err: err}
	}
	if request.GetCreate() != nil {
		if w.entries = append(w.entries, response.Entry); response.Entry.IsDirectory() {
			w.directories = append(w.directories, response.Entry.Inode)
		}
	}
	for _, attributes := range []*namespacepb.Attributes{response.State.GetAttributes(), response.ReplacedAttributes} {
		if attributes.IsDirectory() && attributes.LinkCount == 0 {
			w.directories = slices.DeleteFunc(w.directories, func(directory uint64) bool { return directory == attributes.Inode })
		}
	}
	return outcome{entry: response.Entry}
}
