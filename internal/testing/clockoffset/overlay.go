package clockoffset

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// sourceEdit replaces oldText with newText in one file. Without oldText, it adds the file.
type sourceEdit struct {
	importPath, fileName string
	oldText, newText     string
}

const timeNowPrologue = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"

var sourceEdits = []sourceEdit{
	{"time", "wall_offset.go", "", offsetSource},
	{"time", "time.go", timeNowPrologue,
		timeNowPrologue + "\tsec += wallOffsetSeconds.Load()\n\tif mono != 0 {\n\t\tmono = runtimeNano()\n\t}\n"},
	{"runtime", "clock_drift.go", "", driftSource},
	// Timers, deadlines and time.Since all read nanotime.
	{"runtime", "time_nofake.go", "\treturn nanotime1()\n", "\treturn readDriftingClock()\n"},
	// Leases expire by CLOCK_BOOTTIME. Other readers of that clock compare it with the kernel's
	// timestamps, so the drift cannot be added to the system call itself.
	{"github.com/vulcan-fs/vulcan/internal/fsclient/leasecache", "holder.go",
		"return time.Duration(now.Nano())\n", "return time.Duration(now.Nano()) + time.GetClockDrift()\n"},
}

// offsetSource is added to package time. It maps the offset file, so a change needs no polling.
const offsetSource = `package time

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"
)

var wallOffsetSeconds = func() *atomic.Int64 {
	path, isSet := syscall.Getenv("` + pathVariable + `")
	if !isSet {
		return new(atomic.Int64)
	}
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_CLOEXEC, 0o644)
	if err == nil {
		defer syscall.Close(descriptor)
		err = syscall.Ftruncate(descriptor, 16)
	}
	var memory []byte
	if err == nil {
		memory, err = syscall.Mmap(descriptor, 0, 16, syscall.PROT_READ, syscall.MAP_SHARED)
	}
	if err != nil {
		panic("map the clock offset in " + path + ": " + err.Error())
	}
	runtime.SetDriftAddress(uintptr(unsafe.Pointer(&memory[8])))
	return (*atomic.Int64)(unsafe.Pointer(&memory[0]))
}()

func GetClockDrift() Duration { return Duration(runtime.GetClockDrift()) }
`

// driftSource is added to package runtime. Signal handlers read the clock too, so it takes no lock.
// The clock is piecewise linear, and the first reading after a change of the rate starts a new segment.
const driftSource = `package runtime

import (
	"internal/runtime/atomic"
	"unsafe"
)

type driftSegment struct{ startTime, startDrift, ppm int64 }

var (
	driftAddress atomic.Uintptr
	// driftSegments is a ring buffer, and driftIndex counts the segments that were published.
	driftSegments [64]driftSegment
	driftIndex    atomic.Uint32
	// reservedDriftIndex exceeds driftIndex while a thread writes the next segment.
	reservedDriftIndex atomic.Uint32
	// maxClockReading keeps the clock monotonic when a thread still uses the previous segment.
	maxClockReading atomic.Int64
)

func SetDriftAddress(address uintptr) { driftAddress.Store(address) }

func GetClockDrift() int64 { return computeDrift(nanotime1()) }

//go:nosplit
func computeDrift(now int64) int64 {
	address := driftAddress.Load()
	if address == 0 {
		return 0
	}
	index := driftIndex.Load()
	segment := &driftSegments[index%64]
	drift := segment.startDrift + (now-segment.startTime)/1000*segment.ppm/1000
	ppm := atomic.Loadint64((*int64)(unsafe.Pointer(address)))
	if ppm != segment.ppm && reservedDriftIndex.CompareAndSwap(index, index+1) {
		driftSegments[(index+1)%64] = driftSegment{now, drift, ppm}
		driftIndex.Store(index + 1)
	}
	return drift
}

//go:nosplit
func readDriftingClock() int64 {
	now := nanotime1()
	now += computeDrift(now)
	if driftIndex.Load() == 0 {
		return now
	}
	for {
		previous := maxClockReading.Load()
		if now <= previous || maxClockReading.CompareAndSwap(previous, now) {
			return max(now, previous)
		}
	}
}
`

// WriteOverlay writes the overlay into directory, and returns the flag for "go build".
// The working directory must be inside this module.
func WriteOverlay(directory string) (buildFlag string, err error) {
	replacements := map[string]string{}
	for _, edit := range sourceEdits {
		originalPath, source, err := edit.buildSource()
		if err != nil {
			return "", err
		}
		// Without the suffix, "./..." would match directory as a package.
		replacements[originalPath] = filepath.Join(directory, edit.fileName+".overlay")
		if err := os.WriteFile(replacements[originalPath], []byte(source), 0o644); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath := filepath.Join(directory, "overlay.json")
	return "-overlay=" + overlayPath, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o644))
}

// buildSource returns the path of the file and its content after the edit.
func (e sourceEdit) buildSource() (path, source string, err error) {
	output, err := exec.Command("go", "list", "-find", "-f", "{{.Dir}}", e.importPath).Output()
	if err != nil {
		return "", "", fmt.Errorf("find the source of package %s: %w", e.importPath, err)
	}
	path = filepath.Join(strings.TrimSpace(string(output)), e.fileName)
	if e.oldText == "" {
		return path, e.newText, nil
	}
	original, err := os.ReadFile(path)
	if err != nil {
		return "", "", err
	}
	if count := strings.Count(string(original), e.oldText); count != 1 {
		return "", "", fmt.Errorf("%s contains %q %d times, but the clock overlay expects it once",
			path, e.oldText, count)
	}
	return path, strings.Replace(string(original), e.oldText, e.newText, 1), nil
}
