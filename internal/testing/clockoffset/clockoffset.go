// Package clockoffset builds programs whose wall clock a test can step, each process separately.
//
// Linux has no namespace for the wall clock, and Go programs bypass LD_PRELOAD. A build overlay
// therefore adds an offset to the wall reading of time.Now. Like settimeofday, it leaves the
// monotonic reading unchanged. The program's source and the machine's clock are not modified.
package clockoffset

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const pathVariable = "VULCAN_TEST_CLOCK_OFFSET_PATH"

// clockRead is the line of time.Now that reads both clocks.
const clockRead = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"

// offsetSource is added to package time. It maps the offset file, so a step needs no polling.
const offsetSource = `package time

import (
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
		err = syscall.Ftruncate(descriptor, 8)
	}
	var memory []byte
	if err == nil {
		memory, err = syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	}
	if err != nil {
		panic("map the clock offset in " + path + ": " + err.Error())
	}
	return (*atomic.Int64)(unsafe.Pointer(&memory[0]))
}()
`

// WriteOverlay writes the overlay into directory, and returns the flag for "go build".
func WriteOverlay(directory string) (buildFlag string, err error) {
	output, err := exec.Command("go", "list", "-f", "{{.Dir}}", "time").Output()
	if err != nil {
		return "", fmt.Errorf("find the source of package time: %w", err)
	}
	packageDirectory := strings.TrimSpace(string(output))
	original, err := os.ReadFile(filepath.Join(packageDirectory, "time.go"))
	if err != nil {
		return "", err
	}
	before, after, found := strings.Cut(string(original), clockRead)
	if !found {
		return "", fmt.Errorf("%s/time.go does not contain %q", packageDirectory, clockRead)
	}
	replacements := map[string]string{}
	for name, source := range map[string]string{
		"time.go":        before + clockRead + "\tsec += wallOffsetSeconds.Load()\n" + after,
		"wall_offset.go": offsetSource,
	} {
		// Without the suffix, "./..." would match directory as a package.
		path := filepath.Join(directory, name+".overlay")
		replacements[filepath.Join(packageDirectory, name)] = path
		err = errors.Join(err, os.WriteFile(path, []byte(source), 0o644))
	}
	overlay, marshalErr := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath := filepath.Join(directory, "overlay.json")
	return "-overlay=" + overlayPath, errors.Join(err, marshalErr, os.WriteFile(overlayPath, overlay, 0o644))
}

// GetCommandPrefix returns a command that execs its arguments with the offset file at path.
func GetCommandPrefix(path string) []string {
	// env(1) would take a program whose path contains "=" for another variable.
	return []string{"sh", "-c", `export ` + pathVariable + `="$0" && exec "$@"`, path}
}

// SetOffset steps the wall clock of running and future processes that use the offset file at path.
// The step has taken effect when the call returns. offset is truncated to seconds.
func SetOffset(path string, offset time.Duration) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
}

// CheckExecutable returns an error unless the program at path was built with the overlay.
func CheckExecutable(path string) error {
	program, err := os.ReadFile(path)
	if err == nil && !strings.Contains(string(program), pathVariable) {
		return fmt.Errorf("%s was built without the overlay for clock offsets", path)
	}
	return err
}
