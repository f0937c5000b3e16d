package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	vulcan "github.com/vulcan-fs/vulcan/client"
)

const (
	metadataDirectoryCount = 256
	metadataReadShare      = 0.9
	metadataZipfExponent   = 1.1
)

// MetadataParts are the parts of RunMetadata, in the order in which they run.
var MetadataParts = []string{"latency", "mixed", "hot-create"}

// MetadataOptions configures RunMetadata.
type MetadataOptions struct {
	// Sessions are separate clients of one cluster.
	Sessions []*vulcan.Client
	// Concurrency is the number of calls in flight, over all sessions.
	Concurrency int
	// FileCount is the number of files that the part "mixed" creates and then reads.
	FileCount int
	// Duration is the length of each timed phase but the first of "mixed".
	Duration time.Duration
	// Parts defaults to MetadataParts.
	Parts     []string
	KeepFiles bool
}

// metadataRun is one run of the metadata benchmark under the directory root.
type metadataRun struct {
	MetadataOptions
	recorder
	root string
}

// metadataWorker makes one call at a time.
type metadataWorker struct {
	*vulcan.Client
	index  int
	random *rand.Rand
	// step counts the worker's iterations in the phase.
	step int
}

// RunMetadata measures the metadata service through the Go API, with empty
// files. It verifies every stat and the final listing, and fails at the first error.
func RunMetadata(ctx context.Context, options MetadataOptions) (*Report, error) {
	if len(options.Sessions) == 0 || options.Concurrency < 1 || options.FileCount < 2 {
		return nil, fmt.Errorf("%d sessions, concurrency %d and %d files: the minimums are 1, 1 and 2",
			len(options.Sessions), options.Concurrency, options.FileCount)
	}
	if len(options.Parts) == 0 {
		options.Parts = MetadataParts
	}
	for _, part := range options.Parts {
		if !slices.Contains(MetadataParts, part) {
			return nil, fmt.Errorf("unknown part %q, expected one of %q", part, MetadataParts)
		}
	}
	report := &Report{Workload: "metadata", Scale: 1, Seed: uint64(rand.Uint32()), WorkerCount: 1}
	run := &metadataRun{MetadataOptions: options, root: fmt.Sprintf("/bench-metadata-%d", report.Seed)}
	for index, runPart := range []func(
		context.Context,
	) error{run.measureLatency, run.measureMixed, run.measureHotCreate} {
		if slices.Contains(options.Parts, MetadataParts[index]) {
			if err := runPart(ctx); err != nil {
				return nil, fmt.Errorf("part %s: %w", MetadataParts[index], err)
			}
		}
	}
	if !options.KeepFiles {
		if err := options.Sessions[0].RemoveAll(ctx, run.root); err != nil {
			return nil, err
		}
	}
	measured, err := run.export()
	return report, cmp.Or(err, report.addMeasurements([]measurements{measured}))
}

// runWorkers repeats iterate on each worker until it returns false, and sets
// the elapsed time of phases.
func (r *metadataRun) runWorkers(
	ctx context.Context, workerCount int, iterate func(
		context.Context, *metadataWorker,
	) (bool, error), phases ...*phase,
) error {
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for index := range workerCount {
		worker := &metadataWorker{
			Client: r.Sessions[index%len(r.Sessions)], index: index, random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
		}
		group.Go(func() error {
			// A context that all workers shared would be a contended lock.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			for ; ; worker.step++ {
				if hasMore, err := iterate(ctx, worker); err != nil || !hasMore {
					return err
				}
			}
		})
	}
	err := group.Wait()
	for _, p := range phases {
		p.elapsed = time.Since(start)
	}
	return err
}

// createEmptyFile takes one call. The mode lets a later stat tell the file from its neighbours.
func (w *metadataWorker) createEmptyFile(ctx context.Context, path string, serial int) error {
	file, err := w.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, getSerialMode(serial))
	if err != nil {
		return err
	}
	return file.Close()
}

// getSerialMode uses an odd modulus, so that it varies within each directory.
func getSerialMode(serial int) os.FileMode {
	return os.FileMode(serial % 0o777)
}

func (w *metadataWorker) verifyFile(ctx context.Context, path string, serial int) error {
	info, err := w.Stat(ctx, path)
	if err == nil && info.Mode() != getSerialMode(serial) {
		return fmt.Errorf("%w: %s has mode %s, expected %s", errWrongAnswer, path, info.Mode(), getSerialMode(serial))
	}
	return err
}

// makeDirectories creates metadataDirectoryCount directories under the part's own.
func (r *metadataRun) makeDirectories(ctx context.Context, part string) ([]string, error) {
	paths := make([]string, metadataDirectoryCount)
	for index := range paths {
		paths[index] = fmt.Sprintf("%s/%s/%02x", r.root, part, index)
		if err := r.Sessions[0].MkdirAll(ctx, paths[index], 0o755); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// measureLatency makes one call at a time, in the order in which a pipeline job does.
func (r *metadataRun) measureLatency(ctx context.Context) error {
	directories, err := r.makeDirectories(ctx, "latency")
	if err != nil {
		return err
	}
	var work, published string
	calls := []struct {
		*phase
		run func(w *metadataWorker) error
	}{
		{r.addPhase("mkdir"), func(w *metadataWorker) error { return w.Mkdir(ctx, work, 0o755) }},
		{r.addPhase("create"), func(w *metadataWorker) error { return w.createEmptyFile(ctx, work+"/new", w.step) }},
		{r.addPhase("rename"), func(w *metadataWorker) error { return w.Rename(ctx, work+"/new", work+"/file") }},
		{r.addPhase("stat"), func(w *metadataWorker) error { return w.verifyFile(ctx, work+"/file", w.step) }},
		{r.addPhase("rename across directories"), func(w *metadataWorker) error {
			return w.Rename(ctx, work+"/file", published)
		}},
		{r.addPhase("unlink after rename"), func(w *metadataWorker) error { return w.Unlink(ctx, published) }},
		{r.addPhase("directory rename"), func(w *metadataWorker) error { return w.Rename(ctx, work, published) }},
		{r.addPhase("rmdir after rename"), func(w *metadataWorker) error { return w.Remove(ctx, published) }},
	}
	deadline := time.Now().Add(r.Duration)
	return r.runWorkers(ctx, 1, func(_ context.Context, w *metadataWorker) (bool, error) {
		work = fmt.Sprintf("%s/work%d", directories[w.random.IntN(len(directories))], w.step)
		published = fmt.Sprintf("%s/published%d", directories[0], w.step)
		for _, call := range calls {
			if err := call.timeOperation(0, func() error { return call.run(w) }); err != nil {
				return false, err
			}
		}
		return time.Now().Before(deadline), nil
	})
}

// measureMixed stats files of Zipf popularity. The other calls create, rename and unlink in turn.
func (r *metadataRun) measureMixed(ctx context.Context) error {
	directories, err := r.makeDirectories(ctx, "mixed")
	if err != nil {
		return err
	}
	getPath := func(index int) string { return fmt.Sprintf("%s/file%d", directories[index%len(directories)], index) }
	load := r.addPhase("create in 256 directories")
	err = r.runWorkers(ctx, min(r.Concurrency, r.FileCount),
		func(ctx context.Context, w *metadataWorker) (bool, error) {
			index := w.step*r.Concurrency + w.index
			return index+r.Concurrency < r.FileCount, load.timeOperation(0, func() error {
				return w.createEmptyFile(ctx, getPath(index), index)
			})
		}, load)
	if err != nil {
		return err
	}
	popularity, writeCounts := make([]*rand.Zipf, r.Concurrency), make([]int, r.Concurrency)
	mixed, deadline := r.addPhase("90% stat, 10% changes"), time.Now().Add(r.Duration)
	return r.runWorkers(ctx, r.Concurrency, func(ctx context.Context, w *metadataWorker) (bool, error) {
		if w.step == 0 {
			popularity[w.index] = rand.NewZipf(w.random, metadataZipfExponent, 1, uint64(r.FileCount-1))
		}
		err := mixed.timeOperation(0, func() error {
			if w.random.Float64() < metadataReadShare {
				index := int(popularity[w.index].Uint64())
				return w.verifyFile(ctx, getPath(index), index)
			}
			writeCounts[w.index]++
			return w.changeEntry(ctx, directories, writeCounts[w.index]-1)
		})
		return time.Now().Before(deadline), err
	}, mixed)
}

func (w *metadataWorker) changeEntry(ctx context.Context, directories []string, writeIndex int) (err error) {
	fileIndex := writeIndex / 3
	path := fmt.Sprintf("%s/scratch%d-%d", directories[(w.index+fileIndex)%len(directories)], w.index, fileIndex)
	switch writeIndex % 3 {
	case 0:
		err = w.createEmptyFile(ctx, path+".new", fileIndex)
	case 1:
		err = w.Rename(ctx, path+".new", path)
	default:
		err = w.Unlink(ctx, path)
	}
	return err
}

func (r *metadataRun) measureHotCreate(ctx context.Context) error {
	directory := r.root + "/hot"
	if err := r.Sessions[0].MkdirAll(ctx, directory, 0o755); err != nil {
		return err
	}
	creates, deadline := r.addPhase("create in one directory"), time.Now().Add(r.Duration)
	err := r.runWorkers(ctx, r.Concurrency, func(ctx context.Context, w *metadataWorker) (bool, error) {
		err := creates.timeOperation(0, func() error {
			return w.createEmptyFile(ctx, fmt.Sprintf("%s/%016x", directory, w.random.Uint64()), w.step)
		})
		return time.Now().Before(deadline), err
	}, creates)
	if err != nil {
		return err
	}
	entries, err := r.Sessions[0].ReadDir(ctx, directory)
	if expected := creates.histogram.TotalCount(); err == nil && int64(len(entries)) != expected {
		return fmt.Errorf("%w: %s has %d entries, expected %d", errWrongAnswer, directory, len(entries), expected)
	}
	return err
}
