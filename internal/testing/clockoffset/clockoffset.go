// Package clockoffset builds programs whose clocks a test can adjust, each process separately: it
// steps the wall clock, and changes the rate of the monotonic clocks.
//
// Linux has no namespace for either, and Go programs bypass LD_PRELOAD. A build overlay therefore
// adjusts the readings inside the program. The program's source and the machine's clock are not modified.
package clockoffset

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
)

const pathVariable = "VULCAN_TEST_CLOCK_OFFSET_PATH"

// The offset file has two native int64 values at these byte offsets.
const (
	wallSecondsOffset = 0
	driftPPMOffset    = 8
)

// GetCommandPrefix returns a command that execs its arguments with the offset file at path.
func GetCommandPrefix(path string) []string {
	// env(1) would take a program whose path contains "=" for another variable.
	return []string{"sh", "-c", `export ` + pathVariable + `="$0" && exec "$@"`, path}
}

// SetOffset steps the wall clock of running and future processes that use the offset file at path.
// The step has taken effect when the call returns. offset is truncated to seconds.
func SetOffset(path string, offset time.Duration) error {
	return writeSetting(path, wallSecondsOffset, int64(offset/time.Second))
}

// SetDrift makes the monotonic clocks of the processes that use the offset file at path gain driftPPM
// microseconds per second, or lose them if it is negative. A clock keeps what it has gained when the
// drift changes, so it never jumps. The wall clock is not affected.
func SetDrift(path string, driftPPM int64) error {
	return writeSetting(path, driftPPMOffset, driftPPM)
}

func writeSetting(path string, byteOffset, value int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(io.NewOffsetWriter(file, byteOffset), binary.NativeEndian, value), file.Close())
}

// CheckExecutable returns an error unless the program at path was built with the overlay.
func CheckExecutable(path string) error {
	program, err := os.ReadFile(path)
	if err == nil && !strings.Contains(string(program), pathVariable) {
		return fmt.Errorf("%s was built without the overlay for clock offsets", path)
	}
	return err
}
