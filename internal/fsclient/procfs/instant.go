package procfs

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// nanosecondsPerTick is the unit of a start time in /proc.
	nanosecondsPerTick = 10_000_000
	// minWrapDistance is half of the smallest usual kernel.pid_max. Two ids from one tick
	// that are further apart lie on different sides of a wraparound.
	minWrapDistance = 16384
)

// Instant orders an event against the starts of processes. Start times have a
// resolution of one tick, within which the order of process ids decides.
type Instant struct {
	Tick int64
	// LastID is the id that the kernel had most recently assigned.
	LastID ThreadID
}

// IsAfter reports whether i is later than other.
func (i Instant) IsAfter(other Instant) bool {
	if i.Tick != other.Tick {
		return i.Tick > other.Tick
	}
	distance := int64(i.LastID) - int64(other.LastID)
	return 0 < distance && distance <= minWrapDistance || distance < -minWrapDistance
}

// ReadInstant returns the present.
func ReadInstant() Instant {
	_, lastID := readLoadAverage()
	return Instant{LastID: lastID, Tick: ReadTick()}
}

// ReadTick returns the present Instant.Tick.
func ReadTick() int64 { return readBootTimeNs() / nanosecondsPerTick }

// ReadBootTimeOffset describes what the time namespace of this process adds to each Instant. It returns "" for 0.
var ReadBootTimeOffset = sync.OnceValue(func() string {
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // It exists only with CONFIG_TIME_NS.
	return string(regexp.MustCompile(`boottime.*[1-9].*`).Find(offsets))
})

func readBootTimeNs() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an unknown clock.
	return now.Nano()
}

// ReadStart returns when process started, or the zero Instant if it has exited. It
// takes the exec lock.
func ReadStart(process ThreadID) Instant {
	const startTimeIndex = 19
	tick, isFound := readStatField(fmt.Sprintf("/proc/%d/stat", process), startTimeIndex)
	if !isFound {
		return Instant{}
	}
	return Instant{Tick: tick, LastID: process}
}

// ReadCPUTicks returns the sum of thread's user and system times, each rounded down, or 0 if it has exited. It takes
// the exec lock.
func ReadCPUTicks(thread ThreadID) int64 {
	const userTimeIndex, systemTimeIndex = 11, 12
	path := fmt.Sprintf("/proc/%d/task/%[1]d/stat", thread)
	userTicks, _ := readStatField(path, userTimeIndex)
	systemTicks, _ := readStatField(path, systemTimeIndex)
	return userTicks + systemTicks
}

// readStatField returns a number of the stat file at path. index counts from the field after the command name.
func readStatField(path string, index int) (value int64, isFound bool) {
	line, _ := os.ReadFile(path)
	fields := bytes.Fields(line[bytes.LastIndexByte(line, ')')+1:])
	if len(fields) <= index {
		return 0, false
	}
	value, _ = strconv.ParseInt(string(fields[index]), 10, 64)
	return value, true
}

// IsRunning reports whether the process for which ReadStart returned start has not exited. It takes the exec lock.
func IsRunning(start Instant) bool {
	status := ReadStatus(start.LastID)
	isZombie := bytes.Contains(status, []byte("\nState:\tZ")) && bytes.Contains(status, []byte("\nThreads:\t1\n"))
	return len(status) > 0 && !isZombie && ReadStart(start.LastID) == start
}
