// Package migration copies whole trees between the local machine and a cluster, with all their attributes. A copy can
// be resumed, verified and shared among machines, and continues after a failure.
package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

// Options configures a copy. All functions are required, and are called concurrently.
type Options struct {
	// SkipsUnchanged keeps a destination that has the type, size and mtime of its source.
	SkipsUnchanged bool
	// Verifies compares each copy with its source. One that was kept and differs is replaced.
	Verifies bool
	// WorkerCount runs with the same arguments and distinct values of WorkerIndex each copy a part of the files.
	WorkerIndex, WorkerCount int
	Parallelism              int

	ReportBytes   func(byteCount int)
	ReportFailure func(sourcePath string, err error)
}

// Result counts the work of one worker.
type Result struct {
	FileCount      int64 `json:"file_count"`
	DirectoryCount int64 `json:"directory_count"`
	// Bytes excludes holes.
	Bytes          int64 `json:"bytes"`
	UnchangedCount int64 `json:"unchanged_count"`
	FailureCount   int64 `json:"failure_count"`
}

// openFunc opens a directory by the path that the user has given.
type openFunc func(ctx context.Context, path string) (directory, error)

func openLocal(_ context.Context, path string) (directory, error) { return openLocalDirectory(path) }

func newClusterOpener(cluster *client.Client) openFunc {
	return func(ctx context.Context, path string) (directory, error) {
		return openClusterDirectory(ctx, clientcore.GetTree(cluster), path)
	}
}

// Put copies local sources into the cluster, as cp -a does. An error ends the copy. Failures of single entries do not,
// and are only reported and counted.
func Put(
	ctx context.Context, cluster *client.Client, sources []string, destination string, options Options,
) (Result, error) {
	return newCopier(cluster, options).copyPaths(ctx, openLocal, newClusterOpener(cluster), sources, destination)
}

// Get is Put in the other direction.
func Get(
	ctx context.Context, cluster *client.Client, sources []string, destination string, options Options,
) (Result, error) {
	return newCopier(cluster, options).copyPaths(ctx, newClusterOpener(cluster), openLocal, sources, destination)
}

func newCopier(cluster *client.Client, options Options) *copier {
	return &copier{
		Options: options, user: clientcore.GetTree(cluster).Caller.ToCredentials(),
		pool: forkjoin.NewPool(options.Parallelism), startTime: time.Now(),
	}
}

// splitArgument returns the directory that has the entry at argument, and its name there.
func splitArgument(argument string) (parent, name string) {
	trimmed := strings.TrimRight(argument, "/")
	switch parent, name = path.Split(trimmed); {
	case name == "" || name == "." || name == "..":
		return argument, "."
	case parent == "":
		return ".", name
	default:
		return parent, name
	}
}

func (c *copier) copyPaths(
	ctx context.Context, openSource, openDestination openFunc, sources []string, destination string,
) (Result, error) {
	defer c.links.remove()
	to, name, err := c.openDestination(ctx, openDestination, sources, destination)
	if err != nil {
		return Result{}, err
	}
	defer to.Close()
	tasks, sourcesByName := make([]copyTask, len(sources)), make(map[string]string)
	for index, source := range sources {
		parent, sourceName := splitArgument(source)
		task := copyTask{to: to, name: cmp.Or(name, sourceName), path: treeclient.NewPath(source)}
		task.isNamedDestination = name != ""
		if other, isTaken := sourcesByName[task.name]; isTaken || len(sources) > 1 && task.name == "." {
			return Result{}, fmt.Errorf("the sources %q and %q could both have the same destination",
				cmp.Or(other, sources[(index+1)%len(sources)]), source)
		}
		sourcesByName[task.name], task.pathHash = source, block.Sum([]byte(sourceName))
		if task.from, err = openSource(ctx, parent); err != nil {
			return Result{}, err
		}
		defer task.from.Close()
		if strings.HasSuffix(source, "/") && sourceName != "." { // The slash follows a symbolic link.
			if task.from, err = openSource(ctx, source); err != nil {
				return Result{}, err
			}
			defer task.from.Close()
			sourceName = "."
		}
		if task.source, err = task.from.lookUpEntry(ctx, sourceName); err != nil {
			return Result{}, treeclient.WrapPathError("copy", source, err)
		}
		if name != "" && strings.HasSuffix(destination, "/") && !task.source.isDirectory() {
			return Result{}, treeclient.WrapPathError("open", destination, syscall.ENOTDIR)
		}
		if err := c.checkRepeatable(ctx, task, name != "", destination); err != nil {
			return Result{}, err
		}
		tasks[index] = task
	}
	// A tree does this for its own directories, and the cluster for its files.
	isFile := func(task copyTask) bool { return !task.source.isDirectory() }
	if _, isLocal := to.(localDirectory); isLocal && slices.ContainsFunc(tasks, isFile) {
		c.removeLeftovers(ctx, to)
	}
	runPass := func(ctx context.Context, group *forkjoin.Group) error {
		for _, task := range tasks {
			group.Go(func() error { return c.copyEntry(ctx, task) })
		}
		return nil
	}
	if err = c.pool.Run(ctx, runPass); err == nil && c.needsSecondPass.Load() {
		c.isSecondPass = true
		err = c.pool.Run(ctx, runPass)
	}
	return Result{
		FileCount: c.fileCount.Load(), DirectoryCount: c.directoryCount.Load(), Bytes: c.byteCount.Load(),
		UnchangedCount: c.unchangedCount.Load(), FailureCount: c.failureCount.Load(),
	}, err
}

// openDestination returns the directory that gets the copies. name is "" if they keep the names of their sources.
func (c *copier) openDestination(
	ctx context.Context, open openFunc, sources []string, destination string,
) (_ directory, name string, _ error) {
	to, err := open(ctx, destination)
	if err == nil || destination == "" || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return to, "", err
	}
	if len(sources) > 1 {
		return nil, "", fmt.Errorf("%d sources need a directory as the destination: %w", len(sources), err)
	}
	parent, name := splitArgument(destination)
	to, err = open(ctx, parent)
	return to, name, err
}

// checkRepeatable refuses to put a second copy of a tree into the first. A copy creates an absent destination, so that
// the same arguments then name another directory, unless the source ends with "/.".
func (c *copier) checkRepeatable(
	ctx context.Context, task copyTask, createsDestination bool, destination string,
) error {
	source := strings.TrimRight(task.path.String(), "/")
	if _, name := splitArgument(source); !task.source.isDirectory() || name == "." {
		return nil
	}
	if createsDestination {
		if c.WorkerCount == 1 {
			return nil
		}
		return fmt.Errorf("the first worker would create %q, and the others would copy into it; name the source %q",
			destination, source+"/.")
	}
	if _, err := task.to.lookUpEntry(ctx, task.name); err == nil || !c.SkipsUnchanged && !c.Verifies {
		return nil
	}
	from, err := task.from.openDirectory(ctx, task.source)
	if err != nil {
		return nil //nolint:nilerr // The copy reports it.
	}
	defer from.Close()
	const maxCheckedNames = 64
	listCtx, stopListing := context.WithCancel(ctx)
	defer stopListing()
	checkedCount, commonName := 0, ""
	_ = from.listEntries(listCtx, func(name string, _ func() (entry, error)) { // The copy reports any error.
		if checkedCount++; checkedCount > maxCheckedNames {
			stopListing()
		} else if _, err := task.to.lookUpEntry(ctx, name); err == nil {
			commonName = name
		}
	})
	if commonName == "" {
		return nil
	}
	return fmt.Errorf("%q has %q, so it may be an earlier copy of %q; name the source %q, and the destination %q to "+
		"continue that copy, or %q for a new one", destination, commonName, source, source+"/.", destination,
		path.Join(destination, task.name))
}
