package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	mountsPerSequencer = 64
	sequencerFileSize  = 16 * mebibyte
	sequencerInterval  = 500 * time.Millisecond
	listingInterval    = 500 * time.Millisecond
)

// sequencer streams new files in at a fixed rate while the jobs run.
type sequencer struct {
	wave   *wave
	client *client
	saved  []file
}

// newSequencers returns the sequencers on this worker's mounts.
func (w *wave) newSequencers() []*sequencer {
	var sequencers []*sequencer
	count := max(1, w.mountCount/mountsPerSequencer)
	for _, c := range w.clients {
		if c.mountIndex%mountsPerSequencer == 0 && c.mountIndex/mountsPerSequencer < count {
			sequencers = append(sequencers, &sequencer{wave: w, client: c})
		}
	}
	return sequencers
}

func (s *sequencer) streamFiles(ctx context.Context, p *phase) error {
	size := scaleSize(sequencerFileSize, min(s.wave.options.Scale, 1))
	return repeatAtInterval(ctx, sequencerInterval, func() error {
		f := s.wave.newFile(fmt.Sprintf("sequencers/mount%d-cycle%d.bcl", s.client.mountIndex, len(s.saved)), size)
		if err := p.timeOperation(f.size, func() error { return s.client.saveFile(f) }); err != nil {
			return err
		}
		s.saved = append(s.saved, f)
		return nil
	})
}

// publicationLog passes this worker's completed publications to the lister.
type publicationLog struct {
	mutex sync.Mutex // guards jobs
	jobs  []*job
}

func (l *publicationLog) add(j *job) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.jobs = append(l.jobs, j)
}

func (l *publicationLog) drain() []*job {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	jobs := l.jobs
	l.jobs = nil
	return jobs
}

// watchRunDirectory lists the run directory repeatedly. A listing must hold the previous
// listing and all that this worker published before it began, and only the jobs' names.
func (w *wave) watchRunDirectory(ctx context.Context, p *phase) error {
	c := w.clients[len(w.clients)-1]
	required, allowed := listing{}, w.getRunListing()
	return repeatAtInterval(ctx, listingInterval, func() error {
		for _, j := range w.published.drain() {
			j.addPublishedNames(required)
		}
		return p.timeOperation(0, func() error {
			actual, err := c.list(runDirectory)
			if err != nil {
				return err
			}
			err = compareListing(c.resolve(runDirectory), actual, required, allowed)
			required = actual
			return err
		})
	})
}

// repeatAtInterval calls action immediately and then once per interval, until ctx ends or action fails.
func repeatAtInterval(ctx context.Context, interval time.Duration, action func() error) error {
	for {
		next := time.Now().Add(interval)
		if err := action(); err != nil || !ctxtime.Sleep(ctx, time.Until(next)) {
			return err
		}
	}
}
