// Package mpi runs MPI-IO and parallel HDF5, with their default settings, on two mounts.
package mpi

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

const (
	rankCount = "4"
	// outputBytes is the size of the script's raw output.
	outputBytes = 4 * 3 * 100_003 * 8
	scriptPath  = "testdata/parallel_write.py"
	// pythonPath is the interpreter that has the distribution's modules.
	pythonPath = "/usr/bin/python3"
	jobTimeout = 5 * time.Minute
)

// components are Open MPI's implementations of MPI-IO.
var components = []string{"ompio", "romio321"}

// job writes one file, whose path on each mount is in paths.
type job struct {
	*testing.T
	component, workload string
	paths               []string
}

func runJobTest(t *testing.T, cluster *testcluster.Cluster, component, workload string, test func(job)) {
	t.Run(component+"/"+workload, func(t *testing.T) {
		j := job{T: t, component: component, workload: workload}
		for _, mount := range cluster.Mounts {
			j.paths = append(j.paths, filepath.Join(mount, strings.ReplaceAll(t.Name(), "/", "-")))
		}
		test(j)
	})
}

func (j job) runCommand(name string, arguments ...string) error {
	ctx, cancel := context.WithTimeout(j.Context(), jobTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, name, arguments...)
	// The ranks communicate only through shared memory and the loopback interface.
	command.Env = append(os.Environ(), "OMPI_MCA_btl=self,vader", "OMPI_MCA_pml=ob1", "OMPI_MCA_osc=sm",
		"OMPI_MCA_oob_tcp_if_include=lo", "OMPI_MCA_ess_singleton_isolated=1", "OMPI_MCA_mpi_yield_when_idle=1",
		"OMPI_MCA_io="+j.component)
	output, err := command.CombinedOutput()
	require.NoError(j, ctx.Err(), "%s", output)
	if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (j job) writeFile() error {
	return j.runCommand("mpirun", slices.Concat([]string{
		"--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", rankCount,
		pythonPath, "-m", "mpi4py", scriptPath, "write", j.workload,
	}, j.paths)...)
}

func (j job) checkFile() error {
	return j.runCommand(pythonPath, scriptPath, "check", j.workload, j.paths[0], rankCount)
}

func (j job) saveOldFile(size int) {
	require.NoError(j, os.WriteFile(j.paths[0], bytes.Repeat([]byte{'o'}, size), 0o644))
}

func TestRanksWriteANewFile(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	for _, component := range components {
		for _, workload := range []string{
			"copy", "raw", "raw+collective", "raw+truncate+presize+sync", "hdf5", "hdf5+collective+sync",
		} {
			runJobTest(t, cluster, component, workload, func(j job) {
				require.NoError(j, j.writeFile())
				require.NoError(j, j.checkFile())
			})
		}
	}
	// Rank 0 first writes a fill value to all rows, as HDF5 fills the chunks of a dataset.
	runJobTest(t, cluster, components[0], "raw+prefill", func(j job) {
		require.NoError(j, j.writeFile())
		knownbug.ExpectFailure(j.T, "mpi-overlapping-ranks", j.checkFile() != nil,
			"the job succeeds, but the file lacks the writes of some ranks")
	})
}

func TestRanksWriteAnExistingFile(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	requireRightFile := func(oldSize int) func(job) {
		return func(j job) {
			j.saveOldFile(oldSize)
			require.NoError(j, j.writeFile())
			require.NoError(j, j.checkFile())
		}
	}
	for _, oldSize := range []int{outputBytes / 3, outputBytes / 2, outputBytes, 2 * outputBytes} {
		runJobTest(t, cluster, components[0], "copy", requireRightFile(oldSize))
	}
	for _, component := range components {
		for _, workload := range []string{"raw", "raw+sync", "raw+collective"} {
			runJobTest(t, cluster, component, workload, requireRightFile(outputBytes))
		}
	}
	runJobTest(t, cluster, components[0], "copy+truncate", requireRightFile(outputBytes))
	// The chunk of rank 0 covers all of the old file.
	runJobTest(t, cluster, components[0], "copy+reverse", requireRightFile(1000))
	// These truncate the file to 0 as HDF5 does: OMPIO in each rank, and ROMIO in rank 0. That makes rewriters.
	for _, component := range components {
		runJobTest(t, cluster, component, "raw+truncate+barrier", func(j job) {
			j.saveOldFile(outputBytes)
			require.NoError(j, j.writeFile())
			knownbug.ExpectFailure(j.T, "mpi-existing-file", j.checkFile() != nil,
				"the job succeeds, but the file lacks the writes of some ranks")
		})
	}
}
