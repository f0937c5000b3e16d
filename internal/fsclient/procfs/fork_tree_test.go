package procfs

import (
	"encoding/binary"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// unusedID exceeds every kernel.pid_max.
const unusedID = 1 << 23

func newTreeWithTwoRings() *forkTree {
	tree := &forkTree{nodes: make(map[ThreadID]*forkNode)}
	for range 2 {
		tree.sources = append(tree.sources, forkRing{mapping: make([]byte, os.Getpagesize()+forkRingBytes)})
	}
	return tree
}

// writeRecord appends a record as the kernel does, which drops it if the ring is full.
func (r forkRing) writeRecord(kind uint32, parent, child ThreadID, timeNs int64) {
	record, _ := binary.Append(nil, binary.NativeEndian, struct {
		Kind       uint32
		Misc, Size uint16
		IDs        [4]ThreadID
		TimeNs     int64
	}{kind, 0, taskRecordBytes, [4]ThreadID{child, parent, child, parent}, timeNs})
	control := (*unix.PerfEventMmapPage)(unsafe.Pointer(&r.mapping[0]))
	if control.Data_head-control.Data_tail+taskRecordBytes < forkRingBytes {
		copy(r.mapping[os.Getpagesize():][control.Data_head%forkRingBytes:], record)
		control.Data_head += taskRecordBytes
	}
}

func (t *forkTree) listAncestry(process ThreadID) (processes []ThreadID) {
	for node := t.findNode(process); node != nil; node = node.parent {
		processes = append(processes, node.process)
	}
	return processes
}

func TestForkTreeOrdersTheReuseOfAnIDAcrossCPUs(t *testing.T) {
	tree := newTreeWithTwoRings()
	tree.sources[1].(forkRing).writeRecord(unix.PERF_RECORD_FORK, 10, 11, 1)
	tree.sources[0].(forkRing).writeRecord(unix.PERF_RECORD_FORK, 11, 12, 2)
	tree.sources[1].(forkRing).writeRecord(unix.PERF_RECORD_FORK, 20, 11, 3)
	tree.sources[0].(forkRing).writeRecord(unix.PERF_RECORD_FORK, 11, 13, 4)
	require.Equal(t, []ThreadID{12, 11, 10}, tree.listAncestry(12))
	require.Equal(t, []ThreadID{13, 11, 20}, tree.listAncestry(13))
}

func TestForkTreeKeepsOnlyRunningProcessesAfterAnOverflow(t *testing.T) {
	tree, self, timeNs := newTreeWithTwoRings(), ThreadID(os.Getpid()), readBootTimeNs()
	reusedID := ThreadID(os.Getppid())
	tree.sources[0].(forkRing).writeRecord(unix.PERF_RECORD_FORK, unusedID, reusedID, -nanosecondsPerTick)
	tree.sources[0].(forkRing).writeRecord(unix.PERF_RECORD_FORK, unusedID, self, timeNs)
	for range forkRingBytes / taskRecordBytes {
		tree.sources[1].(forkRing).writeRecord(unix.PERF_RECORD_EXIT, 0, 0, timeNs)
	}
	require.Equal(t, []ThreadID{self, unusedID}, tree.listAncestry(self))
	require.Len(t, tree.nodes, 1)
}

func TestForkTreeBoundsAChainOfExitedParents(t *testing.T) {
	tree := newTreeWithTwoRings()
	for parent := ThreadID(1); parent < forkRingBytes/8; parent++ {
		tree.sources[0].(forkRing).writeRecord(unix.PERF_RECORD_FORK, parent, parent+1, int64(parent))
		ancestry := tree.listAncestry(parent + 1)
		require.Equal(t, parent, ancestry[1])
		require.Greater(t, len(ancestry), min(int(parent), maxForkDepth/2))
		require.LessOrEqual(t, len(ancestry), maxForkDepth+1)
	}
}
