package clockoffset

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// clockPrinterSource prints the wall clock and the elapsed monotonic time for each byte of input.
const clockPrinterSource = `package main

import ("fmt"; "os"; "time")

func main() {
	for start := time.Now(); ; fmt.Println(time.Now().Unix(), time.Since(start).Seconds()) {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			return
		}
	}
}
`

func TestOffsetStepsOnlyTheWallClockOfARunningProcess(t *testing.T) {
	directory := t.TempDir()
	executable, offsetPath := filepath.Join(directory, "printer"), filepath.Join(directory, "offset")
	require.NoError(t, os.WriteFile(executable+".go", []byte(clockPrinterSource), 0o644))
	buildFlag, err := WriteOverlay(directory)
	require.NoError(t, err)
	output, err := exec.Command("go", "build", buildFlag, "-o", executable, executable+".go").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, CheckExecutable(executable))
	require.ErrorContains(t, CheckExecutable("/bin/sh"), "without the overlay")

	arguments := append(GetCommandPrefix(offsetPath), executable)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for _, offset := range []time.Duration{25 * time.Hour, -87600 * time.Hour, 0} {
		require.NoError(t, SetOffset(offsetPath, offset))
		fmt.Fprintln(stdin)
		var wallSeconds, elapsedSeconds float64
		_, err := fmt.Fscan(stdout, &wallSeconds, &elapsedSeconds)
		require.NoError(t, err)
		require.InDelta(t, time.Now().Add(offset).Unix(), wallSeconds, 600)
		require.InDelta(t, 0, elapsedSeconds, 600)
	}
	require.NoError(t, stdin.Close())
	require.NoError(t, command.Wait())
}
