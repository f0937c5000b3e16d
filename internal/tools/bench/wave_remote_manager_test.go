package bench

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRemoteManagerOptions(t *testing.T, workerCount int) Options {
	options := newOptions(t)
	options.Mounts = options.Mounts[:1]
	for range workerCount {
		listener, err := net.Listen("tcp", "127.0.0.2:0")
		require.NoError(t, err)
		defer listener.Close()
		options.ManagerAddresses = append(options.ManagerAddresses, listener.Addr().String())
	}
	return options
}

func TestWaveWithRemoteManagers(t *testing.T) {
	reports, err := runWorkers(t.Context(), "wave", newRemoteManagerOptions(t, 3), 3)
	require.NoError(t, err)
	require.NoError(t, reports[0].Err())
	require.EqualValues(t, 40, reports[0].GetPhase("wave").Count)
	require.Positive(t, reports[0].Figures["mid_run_jobs_per_hour"])
}

func TestRemoteManagerReportsWrongAnswer(t *testing.T) {
	options := newRemoteManagerOptions(t, 2)
	damageBefore(t, &options, "wave", "work/03", createSibling("/job000003"))
	reports, err := runWorkers(t.Context(), "wave", options, 2)
	require.NoError(t, err)
	require.Contains(t, strings.Join(reports[0].Errors, "\n"), "wrong answer: on the manager's machine: mkdir")
}
