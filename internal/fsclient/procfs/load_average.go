package procfs

import (
	"bytes"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

var openLoadAverage = sync.OnceValues(func() (int, error) {
	return unix.Open("/proc/loadavg", unix.O_RDONLY|unix.O_CLOEXEC, 0)
})

// readLoadAverage returns the machine's number of runnable threads and the most recently assigned id, or zeros.
func readLoadAverage() (runnableCount int, lastID ThreadID) {
	descriptor, err := openLoadAverage()
	if err != nil {
		return 0, 0
	}
	var buffer [128]byte
	length, _ := unix.Pread(descriptor, buffer[:], 0) // After an error, no field is a number.
	return parseLoadAverage(buffer[:max(length, 0)])
}

func parseLoadAverage(line []byte) (runnableCount int, lastID ThreadID) {
	parseLastField := func(text []byte) uint64 {
		value, _ := strconv.ParseUint(string(text[bytes.LastIndexByte(text, ' ')+1:]), 10, 32)
		return value
	}
	head, tail, _ := bytes.Cut(bytes.TrimSpace(line), []byte("/"))
	return int(parseLastField(head)), ThreadID(parseLastField(tail))
}

// HasIdleCPU reports whether the machine has fewer runnable threads than this process has CPUs.
func HasIdleCPU() bool {
	runnableCount, _ := readLoadAverage()
	return 0 < runnableCount && runnableCount < runtime.NumCPU()
}
