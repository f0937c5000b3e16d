// Package workload makes contended system calls through mounts and records each one in a
// history. It injects no faults and needs no coordination: recorders on any number of
// machines contend for the same objects, because an object's id is the current period of
// the wall clock.
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

const (
	// objectPeriod keeps the history of each object short enough to search.
	objectPeriod = 2 * time.Second
	// topDirectoryCount directories in the root hold the objects. Vulcan spreads the root's
	// children over its shards, so operations between two of them span shards.
	topDirectoryCount = 8
	retryInterval     = 200 * time.Millisecond
	auditorsPerMount  = 8
)

// Options configures a recorder.
type Options struct {
	// Mounts are the roots of this machine's mounts.
	Mounts []string
	// RunName distinguishes the directories of runs in one namespace.
	RunName string
	// Classes restricts the load to these classes of objects. The default is all.
	Classes []history.Class
	// ObjectsPerPeriod divides the workers of all recorders among this many objects of each
	// class. The search for a linearization is exponential in the workers of one object, and
	// quick for those of about four mounts. The default is 1.
	ObjectsPerPeriod uint64
	// Client restores the files of ClassRetained for as long as Retention. Without it, that class is left out.
	Client    Restorer
	Retention time.Duration
}

// behavior is what workers do with one class of objects.
type behavior struct {
	workersPerMount int
	// maxPause bounds the random pause between steps.
	maxPause time.Duration
	// prepare makes the worker's object usable. Any number of workers may call it concurrently.
	prepare func(*worker) error
	step    func(*worker)
	audit   func(*worker)
}

var behaviors = map[history.Class]behavior{
	history.ClassFiles: {2, 8 * time.Millisecond,
		(*worker).prepareNames, (*worker).stepNames, (*worker).auditNames},
	history.ClassDirectories: {1, 8 * time.Millisecond,
		(*worker).prepareNames, (*worker).stepNames, (*worker).auditNames},
	history.ClassTree: {1, 20 * time.Millisecond,
		(*worker).prepareTree, (*worker).stepTree, (*worker).auditTree},
	history.ClassOverwritten: {2, 30 * time.Millisecond,
		(*worker).prepareVersions, (*worker).stepVersions, (*worker).auditVersion},
	history.ClassReplaced: {2, 30 * time.Millisecond,
		(*worker).prepareVersions, (*worker).stepVersions, (*worker).auditVersion},
	history.ClassSaved: {4, 40 * time.Millisecond,
		prepareNothing, (*worker).stepSavedFiles, (*worker).auditVersion},
	history.ClassLog: {1, 30 * time.Millisecond,
		(*worker).prepareEmptyFile, (*worker).stepLog, (*worker).readLog},
	history.ClassCounter: {1, 50 * time.Millisecond,
		(*worker).prepareEmptyFile, (*worker).incrementCounter, (*worker).readCounter},
	history.ClassTimed: {1, 200 * time.Millisecond,
		prepareNothing, (*worker).stepTimedFile, (*worker).auditVersion},
	history.ClassRetained: {1, retainedStepPause,
		prepareNothing, (*worker).stepRetainedFiles, (*worker).auditVersion},
}

func prepareNothing(*worker) error { return nil }

// recorder is the state that the workers of one process share.
type recorder struct {
	ctx     context.Context
	options Options
	history *history.Writer
	host    string
	// These are the functions of package unix, except in tests that simulate a full disk.
	pwrite        func(descriptor int, data []byte, offset int64) (int, error)
	copyFileRange func(source int, sourceOffset *int64, target int, offset *int64, length, flags int) (int, error)

	saved, deleted, timed, retained savedFiles
}

func newRecorder(ctx context.Context, options Options, writer *history.Writer) (*recorder, error) {
	if len(options.Mounts) == 0 {
		return nil, errors.New("mounts is empty")
	}
	host, err := os.Hostname()
	return &recorder{
		ctx: ctx, options: options, history: writer, host: host, pwrite: unix.Pwrite, copyFileRange: unix.CopyFileRange,
	}, err
}

func (r *recorder) getTopDirectory(index uint64) string {
	return fmt.Sprintf("faulttest-%s-%d", r.options.RunName, index%topDirectoryCount)
}

func (r *recorder) makeTopDirectories() error {
	for index := range uint64(topDirectoryCount) {
		err := os.Mkdir(filepath.Join(r.options.Mounts[0], r.getTopDirectory(index)), 0o755)
		if err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	}
	return nil
}

// Record runs the load until ctx ends and every call has returned. The mounts must work at
// the start; afterwards they may fail and come back.
func Record(ctx context.Context, options Options, writer *history.Writer) error {
	r, err := newRecorder(ctx, options, writer)
	if err != nil {
		return err
	}
	lacksClient := func(class history.Class) bool { return class == history.ClassRetained && options.Client == nil }
	classes := options.Classes
	if len(classes) == 0 {
		classes = slices.DeleteFunc(slices.Collect(maps.Keys(behaviors)), lacksClient)
	} else if slices.ContainsFunc(classes, lacksClient) {
		return fmt.Errorf("class %q needs a retention above 0", history.ClassRetained)
	}
	for _, class := range classes {
		if _, found := behaviors[class]; !found {
			return fmt.Errorf("unknown class %q: expected one of %v", class, slices.Sorted(maps.Keys(behaviors)))
		}
	}
	if err := r.makeTopDirectories(); err != nil {
		return err
	}
	var group sync.WaitGroup
	for _, mount := range options.Mounts {
		for _, class := range classes {
			for range behaviors[class].workersPerMount {
				group.Go(func() { r.newWorker(mount).run(class) })
			}
		}
	}
	group.Wait()
	return nil
}

func (w *worker) run(class history.Class) {
	defer w.closeRoot()
	b := behaviors[class]
	var prepared history.Object
	objectCount, salt := max(w.options.ObjectsPerPeriod, 1), rand.Uint64()
	for w.pause(rand.N(b.maxPause)) {
		period := uint64(w.history.Now() / int64(objectPeriod))
		w.object = history.Object{Class: class, ID: period*objectCount + rand.NewPCG(salt, period).Uint64()%objectCount}
		err := w.openRoot()
		if err == nil && w.object != prepared {
			if err = b.prepare(w); err == nil {
				prepared = w.object
			}
		}
		if err == nil {
			b.step(w)
		}
		if err != nil || w.hasFailed { // The mount may be dead, and a new one may take its place.
			w.closeRoot()
			w.pause(retryInterval)
		}
	}
}

// Audit reads the final state of every object of the recorded operations, if possible
// through another mount than the one that used it first.
func Audit(ctx context.Context, options Options, recorded []*history.Operation, writer *history.Writer) error {
	r, err := newRecorder(ctx, options, writer)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditorsPerMount * len(options.Mounts))
	isAudited := map[history.Object]bool{}
	for _, operation := range recorded {
		if isAudited[operation.Object] {
			continue
		}
		isAudited[operation.Object] = true
		index := len(isAudited)
		w := r.newWorker(options.Mounts[index%len(options.Mounts)])
		if w.label == operation.Mount {
			w = r.newWorker(options.Mounts[(index+1)%len(options.Mounts)])
		}
		w.object, w.isAudit = operation.Object, true
		group.Go(func() error {
			b, found := behaviors[w.object.Class]
			if !found {
				return fmt.Errorf("unknown class %q", w.object.Class)
			}
			defer w.closeRoot()
			if err := cmp.Or(ctx.Err(), w.openRoot()); err != nil {
				return fmt.Errorf("audit %v through %s: %w", w.object, w.mount, err)
			}
			b.audit(w)
			return nil
		})
	}
	return group.Wait()
}
