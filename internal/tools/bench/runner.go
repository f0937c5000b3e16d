package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20

	stageSetUp   = "set-up"
	stageVerify  = "verify"
	stageCleanUp = "clean-up"

	// untimedJobsPerMount is the concurrency of set-up, verification and clean-up.
	untimedJobsPerMount = 16
)

// runner executes one worker's share of a run.
//
// Mounts are numbered across the run: worker w holds len(clients) consecutive mounts from
// w*len(clients). Item i of a batch belongs to mount i % mountCount.
type runner struct {
	ctx        context.Context
	options    Options
	clients    []*client
	mountCount int
	table      *contentTable
	recorder   *recorder
	workers    *workerGroup

	progressMutex sync.Mutex // serializes calls of options.Progress

	// summarize derives the workload's headline figures from the merged report, on worker 0.
	summarize func(*Report)
}

func newRunner(ctx context.Context, directoryName string, options Options) *runner {
	r := &runner{
		ctx:        ctx,
		options:    options,
		mountCount: len(options.Mounts) * options.WorkerCount,
		table:      newContentTable(options.Seed),
		recorder:   new(recorder),
		summarize:  func(*Report) {},
	}
	for index, mount := range options.Mounts {
		r.clients = append(r.clients, &client{
			root:       filepath.Join(mount, directoryName),
			mountIndex: options.WorkerIndex*len(options.Mounts) + index,
			recorder:   r.recorder,
		})
	}
	r.workers = newWorkerGroup(ctx, r.clients[0].root, options.WorkerIndex, options.WorkerCount)
	return r
}

// allowBlockingCalls gives the Go scheduler spare processors, so that a runnable job does
// not wait for the runtime to take one back from a job that is blocked in a system call.
// It returns a function that restores GOMAXPROCS.
func allowBlockingCalls(mountCount int) (restore func()) {
	processorCount := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), min(20*mountCount, 256)))
	debug.SetMaxThreads(100_000) // every blocked call holds a thread
	return func() { runtime.GOMAXPROCS(processorCount) }
}

func (r *runner) execute(name string, selected workload, account *jobUser) (*Report, error) {
	isCheck := selected.checks != ""
	if !isCheck {
		if err := r.workers.join(r.getParameters(), account); err != nil {
			return nil, err
		}
	}
	if err := account.runAsUser(func() error { return selected.run(r) }); err != nil {
		r.workers.abort(err)
		return nil, err
	}
	report, err := r.mergeReports(name)
	if err != nil || isCheck || r.options.KeepFiles || report.Err() != nil || !r.isCoordinator() {
		return report, err
	}
	return report, r.removeRunDirectory()
}

func (r *runner) getParameters() parameters {
	o := r.options
	return parameters{
		Scale: o.Scale, JobCount: o.JobCount, JobsPerMount: o.JobsPerMount, StorageNodeCount: o.StorageNodeCount,
		Duration: o.Duration, Parts: fmt.Sprint(o.Parts), MountsPerWorker: len(o.Mounts), WorkerCount: o.WorkerCount,
		ManagerAddresses: fmt.Sprint(o.ManagerAddresses), User: o.User,
	}
}

func (r *runner) mergeReports(name string) (*Report, error) {
	own, err := r.recorder.export()
	if err != nil {
		return nil, err
	}
	all, err := gather(r.workers, own)
	if err != nil {
		return nil, err
	}
	report := &Report{
		Workload: name, Seed: r.options.Seed, Scale: r.options.Scale,
		MountCount: r.mountCount, WorkerCount: r.options.WorkerCount,
	}
	if r.isCoordinator() {
		if err := report.addMeasurements(all); err != nil {
			return nil, err
		}
		r.summarize(report)
	}
	if report, err = broadcast(r.workers, report); err != nil {
		return nil, err
	}
	// Worker 0 may remove the directory only after every worker has read the report.
	_, err = gather(r.workers, struct{}{})
	return report, err
}

func (r *runner) isCoordinator() bool {
	return r.options.WorkerIndex == 0
}

// getOtherClient returns a client of this worker that differs from c, if there is one.
// Distances 1 to len(clients)-1 give distinct clients.
func (r *runner) getOtherClient(c *client, distance int) *client {
	count := len(r.clients)
	if count == 1 {
		return c
	}
	return r.clients[(c.mountIndex+1+(distance-1)%(count-1))%count]
}

// scaleCount returns count times the scale, at least 1.
func (r *runner) scaleCount(count int) int {
	return max(1, int(math.Round(float64(count)*r.options.Scale)))
}

// scaleSize returns size times the scale, in whole mebibytes and at least one.
func scaleSize(size int64, scale float64) int64 {
	return max(1, int64(math.Round(float64(size)*scale/mebibyte))) * mebibyte
}

func hashLabel(label string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(label))
	return hash.Sum64()
}

// newRandom returns a generator that is the same on every worker for the same label.
func (r *runner) newRandom(label string) *rand.Rand {
	return rand.New(rand.NewPCG(r.options.Seed, hashLabel(label)))
}

// newFile describes a file whose content is determined by its first path.
func (r *runner) newFile(path string, size int64) file {
	return file{path: path, content: content{table: r.table, key: hashLabel(path), size: size}}
}

// countItems returns how many of itemCount items belong to c's mount.
func (r *runner) countItems(c *client, itemCount int) int {
	return (itemCount - c.mountIndex + r.mountCount - 1) / r.mountCount
}

// forEach calls visit for this worker's items, at most jobsPerMount at a time on each
// mount. It stops at the first error and returns it.
func (r *runner) forEach(stage string, itemCount, jobsPerMount int, visit func(c *client, index int) error) error {
	ctx, cancel := context.WithCancelCause(r.ctx)
	defer cancel(nil)
	progress := Progress{Stage: stage}
	for _, c := range r.clients {
		progress.Total += r.countItems(c, itemCount)
	}
	r.addProgress(&progress, 0)

	var group sync.WaitGroup
	for _, c := range r.clients {
		var startedCount atomic.Int64
		for range min(jobsPerMount, r.countItems(c, itemCount)) {
			group.Go(func() {
				for ctx.Err() == nil {
					index := c.mountIndex + int(startedCount.Add(1)-1)*r.mountCount
					if index >= itemCount {
						return
					}
					if err := visit(c, index); err != nil {
						cancel(err)
					}
					r.addProgress(&progress, 1)
				}
			})
		}
	}
	group.Wait()
	return context.Cause(ctx)
}

func (r *runner) addProgress(progress *Progress, doneCount int) {
	if r.options.Progress == nil {
		return
	}
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	progress.Done += doneCount
	r.options.Progress(*progress)
}

// setUp runs an untimed batch and waits until every worker has finished its share.
func (r *runner) setUp(itemCount int, visit func(c *client, index int) error) error {
	if err := r.forEach(stageSetUp, itemCount, untimedJobsPerMount, visit); err != nil {
		return err
	}
	return r.workers.waitForAll()
}

// makeDirectories creates directories whose parents exist.
func (r *runner) makeDirectories(paths ...string) error {
	return r.setUp(len(paths), func(c *client, index int) error { return c.makeDirectory(paths[index]) })
}

// verify runs an untimed batch of checks, whose errors go to the report, and waits until
// every worker has finished its share.
func (r *runner) verify(itemCount int, check func(c *client, index int) error) error {
	err := r.forEach(stageVerify, itemCount, untimedJobsPerMount, func(c *client, index int) error {
		r.recorder.recordFailure(check(c, index))
		return nil
	})
	if err != nil {
		return err
	}
	return r.workers.waitForAll()
}

// measure starts run on all workers at the same time, records its duration, and waits
// until every worker has finished.
func (r *runner) measure(run func() error, phases ...*phase) error {
	if err := r.workers.startTogether(); err != nil {
		return err
	}
	r.recorder.isTiming.Store(true)
	start := time.Now()
	err := run()
	for _, p := range phases {
		p.elapsed = time.Since(start)
	}
	r.recorder.isTiming.Store(false)
	if err != nil {
		return err
	}
	return r.workers.waitForAll()
}

// measureBatch runs a timed phase whose items record their own operations.
func (r *runner) measureBatch(
	name string, itemCount, jobsPerMount int, visit func(p *phase, c *client, index int) error,
) error {
	p := r.recorder.addPhase(name)
	return r.measure(func() error {
		return r.forEach(name, itemCount, jobsPerMount, func(c *client, index int) error {
			r.recorder.recordFailure(visit(p, c, index))
			return nil
		})
	}, p)
}

// measureEach runs a timed phase in which each item is one operation.
func (r *runner) measureEach(
	name string, itemCount, jobsPerMount int, operation func(c *client, index int) error,
) error {
	return r.measureBatch(name, itemCount, jobsPerMount, func(p *phase, c *client, index int) error {
		return p.timeOperation(0, func() error { return operation(c, index) })
	})
}

// runSteps runs steps in order until one fails.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// errWrongAnswer marks a result that contradicts what the workload stored.
var errWrongAnswer = errors.New("wrong answer")

func newWrongAnswer(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errWrongAnswer, fmt.Sprintf(format, arguments...))
}
