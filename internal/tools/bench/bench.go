// Package bench runs verified workloads on any POSIX file system.
//
// A workload uses system calls on mount paths only, so the same code measures
// Vulcan, another distributed file system and a local directory. It keeps these
// invariants:
//
//   - Every byte read and every listing is compared with the expected answer.
//   - File contents are a function of the seed, the file's label and the offset,
//     so any worker can verify any file without storing it.
//   - A file is read through another mount than the one that wrote it, if the
//     worker has two.
//   - Workers on different machines communicate only through the file system
//     under test, except that they tell a job's manager when to act.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

// Options configures one worker of a run. A zero field selects its default.
type Options struct {
	// Mounts are this worker's paths to the same directory of one namespace.
	// Every worker of a run has the same number.
	Mounts []string
	// Scale multiplies job counts, file counts, large file sizes and offered rates. The default is 1.
	Scale float64
	// Seed determines the data and the name of the run's directory. The default is random.
	Seed uint64
	// JobCount replaces the scaled job count of wave, hotdir and publish, and leaves file sizes alone.
	JobCount int
	// JobsPerMount is the number of concurrent jobs on each mount in wave, large-files, ops and
	// publish. The defaults are 16, 16, 8 and 8.
	JobsPerMount int
	// StorageNodeCount sizes the load of churn and peak. The default is 6.
	StorageNodeCount int
	// Duration is the time for which churn and peak offer load. The defaults are 30 s and 10 s.
	Duration time.Duration
	// Parts restricts ops, hotdir, large-files or peak to the named parts.
	Parts []string
	// User names the account as which the workload runs. It requires root, and applies to the whole process.
	User string
	// IsSealed makes wave seal its software and references, and single-caller the tree of its imports. It needs Vulcan.
	IsSealed bool
	// KeepFiles leaves the run's directory in place. A failed run always leaves it.
	KeepFiles bool
	// WorkerIndex, from 0, identifies this process among the WorkerCount that share the run.
	WorkerIndex, WorkerCount int
	// ManagerAddresses has one HOST:PORT for each worker. If it is set, wave runs each job's manager on another worker.
	ManagerAddresses []string
	// Progress receives this worker's progress. Calls are never concurrent.
	Progress func(Progress)
	// Storage is optional. Only worker 0 uses it.
	Storage *StorageObserver
}

// Progress is the state of one stage: "set-up", "verify", "clean-up" or the name of a
// timed phase. Done is 0 when a batch of Total items starts.
type Progress struct {
	Stage       string
	Done, Total int
}

type workload struct {
	run   func(*runner) error
	parts []string
	// checks names the workload whose kept directory this one reads. It is empty for a
	// workload that makes its own directory.
	checks string
	// canSeal is set if the workload has a variant for Options.IsSealed.
	canSeal bool
}

var workloads = map[string]workload{
	"wave":          {run: runWave, canSeal: true},
	"wave-check":    {run: checkWave, checks: "wave"},
	"ops":           {run: runOps, parts: []string{partNamespace, partLargeIO, partSmallIO}},
	"hotdir":        {run: runHotDirectory, parts: []string{partCreate, partRename, partDirectoryRename}},
	"hotfile":       {run: runHotFile},
	"large-files":   {run: runLargeFiles, parts: listLargeFileParts()},
	"publish":       {run: runPublish},
	"single-caller": {run: runSingleCaller, canSeal: true},
	"churn":         {run: runChurn},
	"peak":          {run: runPeak, parts: []string{partMetadata, partWrite, partRead}},
}

// ListWorkloads returns the names that Run accepts.
func ListWorkloads() []string {
	return slices.Sorted(maps.Keys(workloads))
}

// Run runs this worker's share of the named workload and returns the report of all
// workers. An error means that the run could not complete; failed jobs and wrong
// answers are in the report, and Report.Err summarizes them.
//
// Run raises the thread limit of the process, and GOMAXPROCS until it returns.
func Run(ctx context.Context, name string, options Options) (*Report, error) {
	selected, found := workloads[name]
	if !found {
		return nil, fmt.Errorf("unknown workload %q: expected one of %s", name, strings.Join(ListWorkloads(), ", "))
	}
	if err := options.validate(selected); err != nil {
		return nil, err
	}
	account, err := findJobUser(options.User)
	if err != nil {
		return nil, err
	}
	options.Scale = cmp.Or(options.Scale, 1)
	options.Seed = cmp.Or(options.Seed, 1+rand.Uint64N(1e12))
	options.WorkerCount = max(options.WorkerCount, 1)
	options.StorageNodeCount = cmp.Or(options.StorageNodeCount, 6)

	defer allowBlockingCalls(len(options.Mounts))()
	r := newRunner(ctx, fmt.Sprintf("vulcan-bench-%s-%d", cmp.Or(selected.checks, name), options.Seed), options)
	if options.IsSealed {
		name = "sealed-" + name
	}
	report, err := r.execute(name, selected, account)
	if err != nil {
		return nil, fmt.Errorf("workload %s in %s: %w", name, r.clients[0].root, err)
	}
	return report, nil
}

func (o *Options) validate(selected workload) error {
	switch {
	case len(o.Mounts) == 0 || slices.Contains(o.Mounts, ""):
		return fmt.Errorf("mounts=%q must hold at least one path and no empty path", o.Mounts)
	case !(o.Scale >= 0 && o.Scale <= 1e4):
		return fmt.Errorf("scale=%v is outside 0 to 10000", o.Scale)
	case o.JobCount < 0 || o.JobsPerMount < 0 || o.StorageNodeCount < 0 || o.Duration < 0:
		return fmt.Errorf("jobs=%d, jobs-per-mount=%d, storage-nodes=%d and duration=%v must not be negative",
			o.JobCount, o.JobsPerMount, o.StorageNodeCount, o.Duration)
	case o.WorkerCount < 0 || o.WorkerIndex < 0 || o.WorkerIndex >= max(o.WorkerCount, 1):
		return fmt.Errorf("worker-index=%d must be at least 0 and below worker-count=%d", o.WorkerIndex, o.WorkerCount)
	case o.WorkerCount > 1 && o.Seed == 0:
		return fmt.Errorf("worker-count=%d requires the same nonzero seed on every worker", o.WorkerCount)
	case len(o.ManagerAddresses) > 0 && (o.WorkerCount < 2 || len(o.ManagerAddresses) != o.WorkerCount):
		return fmt.Errorf(
			"manager-addresses has %d addresses, expected one for each of at least 2 workers (worker-count=%d)",
			len(o.ManagerAddresses), o.WorkerCount)
	case o.IsSealed && !selected.canSeal:
		return errors.New("only wave and single-caller have a sealed variant")
	case selected.checks != "" && (o.Seed == 0 || o.WorkerCount > 1):
		return errors.New("a check runs on one worker and requires the seed of the kept run")
	}
	// A mistyped mount would otherwise be created, and the local disk measured.
	for _, mount := range o.Mounts {
		if _, err := os.Stat(mount); err != nil {
			return fmt.Errorf("mounts: %w", err)
		}
	}
	for _, part := range o.Parts {
		if !slices.Contains(selected.parts, part) {
			return fmt.Errorf("unknown part %q: the workload has %q", part, selected.parts)
		}
	}
	return nil
}

func (o *Options) includesPart(part string) bool {
	return len(o.Parts) == 0 || slices.Contains(o.Parts, part)
}
