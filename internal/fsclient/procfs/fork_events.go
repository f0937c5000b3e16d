package procfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel reports each fork to a perf event of the CPU that ran it, before the child starts. Unlike the netlink
// process connector, that works in any PID and network namespace. It needs CAP_PERFMON or CAP_SYS_ADMIN.

const (
	// forkRingBytes holds the fork and exit records of 1,024 threads.
	forkRingBytes = 64 << 10
	// taskRecordBytes is the size of a PERF_RECORD_FORK or PERF_RECORD_EXIT.
	taskRecordBytes = 32
	// maxCPUCount is the largest CONFIG_NR_CPUS.
	maxCPUCount = 8192
)

// forkEvent is the creation of a process.
type forkEvent struct {
	parent, child ThreadID
	bootTimeNs    int64
}

// forkSource is a queue of the kernel's reports of forks.
type forkSource interface {
	getDescriptor() int
	// readEvents consumes at least the events up to endTimeNs. The kernel has dropped none before completeTimeNs.
	readEvents(endTimeNs int64) (events []forkEvent, completeTimeNs int64)
}

// openForkSources uses the perf events if this process may, and otherwise the process connector.
func openForkSources() (sources []forkSource, _ error) {
	rings, ringErr := openForkRings()
	if ringErr != nil {
		connector, err := openForkConnector()
		if err != nil {
			return nil, fmt.Errorf("%w; %w", ringErr, err)
		}
		return []forkSource{connector}, nil
	}
	for _, ring := range rings {
		sources = append(sources, ring)
	}
	return sources, nil
}

// forkRing is the ring buffer of one CPU.
type forkRing struct {
	descriptor int
	mapping    []byte
}

// openForkRings returns a ring for each online CPU.
func openForkRings() (rings []forkRing, _ error) {
	for cpu := 0; ; cpu++ {
		ring, err := openForkRing(cpu)
		switch {
		case err == nil:
			rings = append(rings, ring)
		case errors.Is(err, unix.ENODEV) && cpu < maxCPUCount: // The CPU is offline.
		case errors.Is(err, unix.EINVAL) && len(rings) > 0: // It follows the last CPU.
			return rings, nil
		default:
			for _, opened := range rings {
				err = errors.Join(err, unix.Munmap(opened.mapping), unix.Close(opened.descriptor))
			}
			return nil, fmt.Errorf("open the perf event of CPU %d: %w", cpu, err)
		}
	}
}

func openForkRing(cpu int) (forkRing, error) {
	attributes := unix.PerfEventAttr{
		Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_DUMMY, Size: unix.PERF_ATTR_SIZE_VER3,
		Bits:   unix.PerfBitTask | unix.PerfBitWatermark | unix.PerfBitUseClockID,
		Wakeup: forkRingBytes / 4, Clockid: unix.CLOCK_BOOTTIME,
	}
	descriptor, err := unix.PerfEventOpen(&attributes, -1, cpu, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return forkRing{}, err
	}
	length := os.Getpagesize() + forkRingBytes
	mapping, err := unix.Mmap(descriptor, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return forkRing{}, errors.Join(err, unix.Close(descriptor))
	}
	return forkRing{descriptor, mapping}, nil
}

func (r forkRing) getDescriptor() int { return r.descriptor }

// readEvents implements forkSource.
func (r forkRing) readEvents(endTimeNs int64) (events []forkEvent, completeTimeNs int64) {
	control, data := (*unix.PerfEventMmapPage)(unsafe.Pointer(&r.mapping[0])), r.mapping[os.Getpagesize():]
	head, start := atomic.LoadUint64(&control.Data_head), atomic.LoadUint64(&control.Data_tail)
	if head == start {
		return nil, endTimeNs
	}
	tail, order := start, binary.NativeEndian
	for tail < head {
		var record [taskRecordBytes]byte
		copiedCount := copy(record[:], data[tail%forkRingBytes:])
		copy(record[copiedCount:], data)
		if kind := order.Uint32(record[:]); kind == unix.PERF_RECORD_FORK || kind == unix.PERF_RECORD_EXIT {
			timeNs := int64(order.Uint64(record[24:]))
			if timeNs > endTimeNs {
				break
			}
			completeTimeNs = timeNs
			process, parent, thread := order.Uint32(record[8:]), order.Uint32(record[12:]), order.Uint32(record[16:])
			if kind == unix.PERF_RECORD_FORK && thread == process && process != 0 {
				events = append(events, forkEvent{ThreadID(parent), ThreadID(process), timeNs})
			}
		}
		tail += uint64(order.Uint16(record[6:]))
	}
	atomic.StoreUint64(&control.Data_tail, tail)
	// A PERF_RECORD_LOST would arrive only with this CPU's next record.
	if atomic.LoadUint64(&control.Data_head)-start < forkRingBytes-2*taskRecordBytes {
		completeTimeNs = endTimeNs
	}
	return events, completeTimeNs
}
