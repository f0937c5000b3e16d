package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	uploadsPerStorageNode = 33
	churnDuration         = 30 * time.Second
	filesPerUploader      = 4
	maxUploadSize         = 128 * kibibyte
	// stalledUploadSize puts a whole 4 MiB block into each half of a stalled upload. One
	// per storage node has this size, whatever the scale.
	stalledUploadSize = 9 * mebibyte
	maxUploadPause    = time.Second
	replicaCount      = 3
)

// churn keeps uploads in flight while it turns their results into garbage.
type churn struct {
	*runner
	duration  time.Duration
	uploaders []*uploader // indexed by uploader; nil for those of other workers

	// writtenBytes counts each distinct content once.
	writtenBytes, liveBytes, unreadableCount atomic.Int64
}

// churnTotals is one worker's share of the figures.
type churnTotals struct{ WrittenBytes, LiveBytes, UnreadableCount int64 }

// uploader owns a few paths and knows the content that each must have.
type uploader struct {
	*churn
	index     int
	client    *client
	random    *rand.Rand
	saved     map[string]file
	saveCount int
}

func runChurn(r *runner) error {
	c := &churn{runner: r, duration: cmp.Or(r.options.Duration, churnDuration)}
	c.uploaders = make([]*uploader, r.scaleCount(uploadsPerStorageNode*r.options.StorageNodeCount))
	var usedBefore, usedAfter float64
	var workers []churnTotals
	r.summarize = func(report *Report) {
		var written, live, unreadable float64
		for _, totals := range workers {
			written += float64(totals.WrittenBytes)
			live += float64(totals.LiveBytes)
			unreadable += float64(totals.UnreadableCount)
		}
		report.Figures["uploads_in_flight"] = float64(len(c.uploaders))
		report.Figures["files_with_missing_blocks"] = unreadable
		report.setRatio("garbage_over_written_bytes", written-live, written)
		if r.observesStorage() {
			growth := (usedAfter - usedBefore) / replicaCount
			report.setRatio("reclaimed_over_written_bytes", written-growth, written)
			report.setRatio("disk_use_over_three_live_copies", growth, live)
		}
	}
	return runSteps(
		func() (err error) { usedBefore, err = c.collectGarbage(); return err },
		func() error {
			return r.setUp(min(fanOut, len(c.uploaders)), func(c *client, index int) error {
				return c.makeDirectory(fmt.Sprint(index))
			})
		},
		func() error { return r.measureBatch("churn", len(c.uploaders), len(c.uploaders), c.runUploader) },
		func() (err error) { usedAfter, err = c.collectGarbage(); return err },
		r.workers.waitForAll,
		func() error {
			return r.verify(len(c.uploaders), func(_ *client, index int) error {
				return c.uploaders[index].verifyAll()
			})
		},
		func() (err error) {
			workers, err = gather(r.workers, churnTotals{
				c.writtenBytes.Load(), c.liveBytes.Load(), c.unreadableCount.Load(),
			})
			return err
		},
	)
}

func (c *churn) runUploader(p *phase, client *client, index int) error {
	u := &uploader{
		churn: c, index: index, client: client, random: c.newRandom(fmt.Sprint("uploader", index)),
		saved: map[string]file{},
	}
	c.uploaders[index] = u
	if index%uploadsPerStorageNode == 0 {
		size := int64(maxUploadSize)
		if index/uploadsPerStorageNode < c.options.StorageNodeCount {
			size = stalledUploadSize
		}
		return u.upload(p, u.newVersion(u.getPath(0), size), c.duration)
	}
	for deadline := time.Now().Add(c.duration); time.Now().Before(deadline) && c.ctx.Err() == nil; {
		if err := u.changeFile(p); err != nil {
			return err
		}
	}
	return nil
}

func (u *uploader) getPath(slot int) string {
	return fmt.Sprintf("%d/upload%d-%d", u.index%fanOut, u.index, slot)
}

func (u *uploader) newVersion(path string, size int64) file {
	u.saveCount++
	u.writtenBytes.Add(size)
	return u.newFile(fmt.Sprint(path, " version ", u.saveCount), size).withPath(path)
}

// changeFile creates, rewrites or deletes one file. Half of the deletions are followed by
// an upload of the deleted content, whose blocks a sweep may be about to remove.
func (u *uploader) changeFile(p *phase) error {
	path := u.getPath(u.random.IntN(filesPerUploader))
	pause := time.Duration(u.random.Int64N(1 + int64(min(maxUploadPause, u.duration/10))))
	previous, exists := u.saved[path]
	if exists {
		// The previous version is at its greatest age, so garbage collection has had time to damage it.
		if err := u.verifySaved(previous, 1); err != nil {
			return err
		}
	}
	if !exists || u.random.IntN(2) == 0 {
		return u.upload(p, u.newVersion(path, 1+u.random.Int64N(maxUploadSize)), pause)
	}
	delete(u.saved, path)
	if err := u.client.unlink(path); err != nil || u.random.IntN(2) == 0 {
		return err
	}
	return u.upload(p, previous, pause)
}

// upload pauses halfway with the file open. The recorded latency excludes the pause.
func (u *uploader) upload(p *phase, f file, pause time.Duration) error {
	delete(u.saved, f.path) // a failed upload leaves the content unknown
	start := time.Now()
	err := u.client.withOpenFile(f.path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, func(d descriptor) error {
		if err := d.writeRange(f.content, 0, f.size/2, transferSize); err != nil {
			return err
		}
		ctxtime.Sleep(u.ctx, pause)
		if err := d.writeRange(f.content, f.size/2, f.size, transferSize); err != nil {
			return err
		}
		return d.sync()
	})
	if err == nil {
		u.saved[f.path] = f
		p.record(max(0, time.Since(start)-pause), f.size)
	}
	return err
}

func (u *uploader) verifySaved(f file, distance int) error {
	err := u.getOtherClient(u.client, distance).verifyFiles(f)
	if errors.Is(err, unix.EIO) {
		u.unreadableCount.Add(1)
	}
	return err
}

// verifyAll reads the remaining files through a mount that has not cached them.
func (u *uploader) verifyAll() error {
	var errs []error
	for _, f := range u.saved {
		u.liveBytes.Add(f.size)
		errs = append(errs, u.verifySaved(f, 2))
	}
	return errors.Join(errs...)
}
