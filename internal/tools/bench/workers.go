package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	// messageTimeout bounds the wait for the slowest worker.
	messageTimeout = 20 * time.Minute
	// maxPollInterval bounds the load that waiting workers add to the file system.
	maxPollInterval = 200 * time.Millisecond
	// startDelay gives every worker time to read the start time of a phase.
	startDelay = 3 * maxPollInterval

	messageDirectoryName = "messages"
	parametersName       = "parameters"
	abortName            = "abort"
)

// parameters are the options on which all workers of a run must agree.
type parameters struct {
	Scale                        float64
	JobCount, JobsPerMount       int
	StorageNodeCount             int
	Duration                     time.Duration
	Parts, ManagerAddresses      string
	User                         string
	MountsPerWorker, WorkerCount int
}

// workerGroup exchanges messages between workers as files in the run's directory.
// All workers make the same sequence of gather and broadcast calls, so a counter names
// each exchange. A message appears complete, by rename. One worker alone exchanges nothing.
type workerGroup struct {
	ctx          context.Context
	directory    string
	index, count int
	sequence     int
}

func newWorkerGroup(ctx context.Context, root string, index, count int) *workerGroup {
	return &workerGroup{ctx: ctx, directory: filepath.Join(root, messageDirectoryName), index: index, count: count}
}

// join creates the run's directory on worker 0. The others wait for it and compare parameters.
func (g *workerGroup) join(own parameters, owner *jobUser) error {
	if g.index == 0 {
		if err := owner.makeDirectory(filepath.Dir(g.directory)); err != nil {
			return fmt.Errorf("each run needs an unused seed and a writable mount: %w", err)
		}
		if err := owner.makeDirectory(g.directory); err != nil {
			return err
		}
		return g.send(parametersName, own)
	}
	var expected parameters
	if err := g.receive(parametersName, &expected); err != nil {
		return err
	}
	if own != expected {
		err := fmt.Errorf("options %+v differ from those of worker 0, %+v", own, expected)
		g.abort(err)
		return err
	}
	return nil
}

// abort makes the other workers fail instead of waiting for this one.
func (g *workerGroup) abort(cause error) {
	if g.count > 1 {
		// If the file system refuses the message too, the others time out.
		_ = g.send(abortName, fmt.Sprintf("worker %d: %v", g.index, cause))
	}
}

func (g *workerGroup) send(name string, message any) error {
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	path := filepath.Join(g.directory, name)
	temporaryPath := fmt.Sprintf("%s.%d.partial", path, g.index)
	if err := os.WriteFile(temporaryPath, encoded, 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func (g *workerGroup) read(name string, message any) error {
	encoded, err := os.ReadFile(filepath.Join(g.directory, name))
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, message)
}

// receive polls until the named message exists or a worker has aborted.
func (g *workerGroup) receive(name string, message any) error {
	deadline := time.Now().Add(messageTimeout)
	for intervals := backoff.New(time.Millisecond, maxPollInterval); ; {
		interval := intervals.Next()
		if err := g.read(name, message); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		var cause string
		if interval == maxPollInterval && g.read(abortName, &cause) == nil {
			return fmt.Errorf("aborted by %s", cause)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("message %q did not appear in %s within %v", name, g.directory, messageTimeout)
		}
		if !ctxtime.Sleep(g.ctx, interval) {
			return context.Cause(g.ctx)
		}
	}
}

// gather returns every worker's message on worker 0, and nothing on the others.
func gather[Message any](g *workerGroup, own Message) ([]Message, error) {
	g.sequence++
	formatName := func(worker int) string { return fmt.Sprintf("%d-from-%d", g.sequence, worker) }
	if g.index != 0 {
		return nil, g.send(formatName(g.index), own)
	}
	messages := make([]Message, g.count)
	messages[0] = own
	var group errgroup.Group
	group.SetLimit(32)
	for worker := 1; worker < g.count; worker++ {
		group.Go(func() error { return g.receive(formatName(worker), &messages[worker]) })
	}
	return messages, group.Wait()
}

// computeSum adds the numbers that gather returned.
func computeSum[Number int64 | float64](numbers []Number) (sum Number) {
	for _, number := range numbers {
		sum += number
	}
	return sum
}

// broadcast returns worker 0's message on every worker.
func broadcast[Message any](g *workerGroup, message Message) (Message, error) {
	g.sequence++
	name := fmt.Sprintf("%d-to-all", g.sequence)
	var err error
	if g.index != 0 {
		err = g.receive(name, &message)
	} else if g.count > 1 {
		err = g.send(name, message)
	}
	return message, err
}

// waitForAll is a barrier.
func (g *workerGroup) waitForAll() error {
	if _, err := gather(g, struct{}{}); err != nil {
		return err
	}
	_, err := broadcast(g, struct{}{})
	return err
}

// startTogether returns at the same time on all workers, within their clock skew or
// startDelay, whichever is less.
func (g *workerGroup) startTogether() error {
	if g.count == 1 {
		return nil
	}
	if _, err := gather(g, struct{}{}); err != nil {
		return err
	}
	start, err := broadcast(g, time.Now().Add(startDelay))
	if err != nil {
		return err
	}
	ctxtime.Sleep(g.ctx, min(time.Until(start), startDelay))
	return context.Cause(g.ctx)
}
