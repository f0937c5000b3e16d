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

func TestClocksOfARunningProcessAreAdjustedSeparately(t *testing.T) {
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
	// Each reading lies between two readings of the true clock, so the bounds hold under any load.
	readClock := func() (before time.Time, elapsedSeconds float64, after time.Time) {
		before = time.Now()
		fmt.Fprintln(stdin)
		_, err := fmt.Fscan(stdout, new(float64), &elapsedSeconds)
		require.NoError(t, err)
		return before, elapsedSeconds, time.Now()
	}
	var previousSeconds float64
	for _, rate := range []float64{1.5, 0.5, 1} {
		require.NoError(t, SetDrift(offsetPath, int64((rate-1)*1e6)))
		earliestStart, startSeconds, latestStart := readClock()
		require.GreaterOrEqual(t, startSeconds, previousSeconds)
		time.Sleep(200 * time.Millisecond)
		earliestEnd, endSeconds, latestEnd := readClock()
		trueSeconds := (endSeconds - startSeconds) / rate
		require.Greater(t, trueSeconds, 0.99*earliestEnd.Sub(latestStart).Seconds(), "rate %v", rate)
		require.Less(t, trueSeconds, 1.01*latestEnd.Sub(earliestStart).Seconds(), "rate %v", rate)
		previousSeconds = endSeconds
	}
	require.NoError(t, stdin.Close())
	require.NoError(t, command.Wait())
}
