package bench

import (
	"context"
	"path/filepath"
	"sync"
)

// removeRunDirectory removes the run's files through all of this worker's mounts.
func (r *runner) removeRunDirectory() error {
	r.addProgress(&Progress{Stage: stageCleanUp}, 0)
	slots := make(chan *client, untimedJobsPerMount*len(r.clients))
	for index := range cap(slots) {
		slots <- r.clients[index%len(r.clients)]
	}
	return removeConcurrently(r.ctx, r.clients[0], slots, entry{name: ".", isDirectory: true})
}

// removeConcurrently removes the tree at target.name. It removes a child in a new
// goroutine whenever slots offers a client.
func removeConcurrently(ctx context.Context, c *client, slots chan *client, target entry) error {
	if !target.isDirectory {
		return c.unlink(target.name)
	}
	children, err := c.readDirectory(target.name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	remove := func(c *client, child entry) {
		child.name = filepath.Join(target.name, child.name)
		if err := removeConcurrently(ctx, c, slots, child); err != nil {
			cancel(err)
		}
	}
	var group sync.WaitGroup
	for _, child := range children {
		select {
		case <-ctx.Done():
		case idle := <-slots:
			group.Go(func() {
				remove(idle, child)
				slots <- idle
			})
		default:
			remove(c, child)
		}
	}
	group.Wait()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	return c.removeDirectory(target.name)
}
