package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	partMetadata = "metadata"
	partWrite    = "write"
	partRead     = "read"

	// Offered load per storage node at scale 1.
	metadataOperationsPerSecond = 100
	writtenBytesPerSecond       = 13e6
	readBytesPerSecond          = 117e6

	peakDuration = 10 * time.Second
	// peakFileSize is close to the mean file size of docs/administrator/sizing.md.
	peakFileSize = 8 * mebibyte
	// popularFilesPerStorageNode sizes the set of files that metadata reads choose from.
	popularFilesPerStorageNode = 100
	// maxInFlight bounds the operations of one kind on one mount. An operation that waits for
	// the limit still counts its latency from its scheduled time.
	maxInFlight = 128
	// mutationPeriod is the number of metadata operations of a mount per mutation.
	mutationPeriod = 10
)

// peak offers operations on a fixed schedule, whether or not earlier ones have finished.
// Operation i of a kind runs on mount i % mountCount.
type peak struct {
	*runner
	duration                             time.Duration
	metadataCount, writeCount, readCount int
	popularFileCount, dataFileCount      int
}

// scheduledLoad is one kind of operation in the schedule.
type scheduledLoad struct {
	phase     *phase
	count     int
	byteCount int64
	operation func(c *client, index int) error
}

func runPeak(r *runner) error {
	p := &peak{runner: r, duration: cmp.Or(r.options.Duration, peakDuration)}
	countOperations := func(part string, ratePerNode float64) int {
		if !r.options.includesPart(part) {
			return 0
		}
		return int(
			math.Ceil(ratePerNode * float64(r.options.StorageNodeCount) * r.options.Scale * p.duration.Seconds()))
	}
	p.metadataCount = countOperations(partMetadata, metadataOperationsPerSecond)
	p.writeCount = countOperations(partWrite, writtenBytesPerSecond/peakFileSize)
	p.readCount = countOperations(partRead, readBytesPerSecond/peakFileSize)
	p.popularFileCount = popularFilesPerStorageNode * r.options.StorageNodeCount
	if p.readCount > 0 {
		// Enough files that no mount reads one twice or reads its own, and about 8 readers of each.
		readsPerMount := p.readCount/r.mountCount + 1
		p.dataFileCount = max(p.readCount/8, readsPerMount+readsPerMount/max(1, r.mountCount-1)+1)
	}
	return runSteps(p.createFiles, p.offerLoads, p.verifyResults)
}

func (p *peak) getPopularFile(index int) file {
	return p.newFile(fmt.Sprintf("popular%d/file%d", index%64, index), int64(1+index%kibibyte))
}

func (p *peak) getDataFile(index int) file {
	return p.newFile(fmt.Sprintf("mount%d/data%d", index%p.mountCount, index), peakFileSize)
}

func (p *peak) getWrittenFile(index int) file {
	return p.newFile(fmt.Sprintf("mount%d/written%d", index%p.mountCount, index), peakFileSize)
}

// getMutation returns the name that metadata operation index removes and the one that it
// adds. A create has only the second, an unlink only the first, and a read neither.
func (p *peak) getMutation(index int) (removed, added string) {
	sequence := index/p.mountCount + index%p.mountCount
	if sequence%mutationPeriod != 0 {
		return "", ""
	}
	kind := sequence / mutationPeriod % 3
	if kind != 0 {
		removed = fmt.Sprintf("mount%d/old%d", index%p.mountCount, index)
	}
	if kind != 2 {
		added = fmt.Sprintf("mount%d/new%d", index%p.mountCount, index)
	}
	return removed, added
}

func (p *peak) createFiles() error {
	var directories []string
	for index := range 64 {
		directories = append(directories, path.Dir(p.getPopularFile(index).path))
	}
	for index := range p.mountCount {
		directories = append(directories, path.Dir(p.getDataFile(index).path))
	}
	saveEach := func(count int, getFile func(int) file) func() error {
		return func() error {
			return p.setUp(count, func(c *client, index int) error { return c.saveFile(getFile(index)) })
		}
	}
	return runSteps(
		func() error { return p.makeDirectories(directories...) },
		saveEach(p.popularFileCount, p.getPopularFile),
		saveEach(p.dataFileCount, p.getDataFile),
		func() error {
			return p.setUp(p.metadataCount, func(c *client, index int) error {
				if removed, _ := p.getMutation(index); removed != "" {
					return c.writeFile(file{path: removed})
				}
				return nil
			})
		},
	)
}

func (p *peak) offerLoads() error {
	loads := []scheduledLoad{
		{p.recorder.addPhase(partMetadata), p.metadataCount, 0, p.runMetadataOperation},
		{p.recorder.addPhase(partWrite), p.writeCount, peakFileSize,
			func(c *client, index int) error { return c.saveFile(p.getWrittenFile(index)) }},
		{p.recorder.addPhase(partRead), p.readCount, peakFileSize,
			func(c *client, index int) error { return c.verifyFiles(p.chooseDataFile(c, index/p.mountCount)) }},
	}
	var storage storageLoad
	p.summarize = func(report *Report) {
		var seconds float64
		for _, l := range loads {
			seconds = max(seconds, report.GetPhase(l.phase.name).Seconds)
			offeredRate := float64(l.count) / p.duration.Seconds()
			report.setRatio(l.phase.name+"_achieved_over_offered",
				report.GetPhase(l.phase.name).RatePerSecond, offeredRate)
		}
		if p.observesStorage() {
			storage.setDiskFigures(report, seconds)
		}
	}
	storage, err := p.observeStorageLoad(func() error { return p.measureLoads(loads) })
	return err
}

func (p *peak) measureLoads(loads []scheduledLoad) error {
	return p.measure(func() error {
		start := time.Now()
		var all sync.WaitGroup
		for _, l := range loads {
			all.Go(func() {
				var mounts sync.WaitGroup
				for _, c := range p.clients {
					mounts.Go(func() { p.offerLoad(l, c, start) })
				}
				mounts.Wait()
				l.phase.elapsed = max(p.duration, time.Since(start))
			})
		}
		all.Wait()
		return context.Cause(p.ctx)
	})
}

func (p *peak) offerLoad(l scheduledLoad, c *client, start time.Time) {
	var inFlight errgroup.Group
	inFlight.SetLimit(maxInFlight)
	for index := c.mountIndex; index < l.count; index += p.mountCount {
		scheduled := start.Add(time.Duration(float64(p.duration) * float64(index) / float64(l.count)))
		if !ctxtime.Sleep(p.ctx, time.Until(scheduled)) {
			break
		}
		inFlight.Go(func() error {
			err := l.operation(c, index)
			if err == nil {
				l.phase.record(time.Since(scheduled), l.byteCount)
			}
			p.recorder.recordFailure(err)
			return nil
		})
	}
	_ = inFlight.Wait() // failures are in the recorder
}

// chooseDataFile returns a mount's nth file, among those that other mounts wrote. Mounts
// start at evenly spaced files.
func (p *peak) chooseDataFile(c *client, n int) file {
	if p.mountCount == 1 {
		return p.getDataFile(n % p.dataFileCount)
	}
	foreignCount := p.dataFileCount - p.countItems(c, p.dataFileCount)
	rank := (n + c.mountIndex*foreignCount/p.mountCount) % foreignCount
	writer := rank % (p.mountCount - 1)
	if writer >= c.mountIndex {
		writer++
	}
	return p.getDataFile(rank/(p.mountCount-1)*p.mountCount + writer)
}

func (p *peak) runMetadataOperation(c *client, index int) error {
	switch removed, added := p.getMutation(index); {
	case removed != "" && added != "":
		return c.rename(removed, added)
	case removed != "":
		return c.unlink(removed)
	case added != "":
		return c.writeFile(file{path: added})
	}
	random := rand.New(rand.NewPCG(p.options.Seed, uint64(index)))
	f := p.getPopularFile(int(rand.NewZipf(random, 1.1, 1, uint64(p.popularFileCount-1)).Uint64()))
	switch random.IntN(4) {
	case 0:
		return c.verifyAbsent(f.path + ".absent")
	case 1:
		return c.withOpenFile(f.path, unix.O_RDONLY, func(descriptor) error { return nil })
	default:
		return c.verifySize(f)
	}
}

// verifyResults checks each mount's directory, and the files that it wrote, through another mount.
func (p *peak) verifyResults() error {
	return p.verify(p.mountCount, func(c *client, mountIndex int) error {
		expected := listing{}
		var written []file
		for index := mountIndex; index < max(p.metadataCount, p.writeCount, p.dataFileCount); index += p.mountCount {
			if _, added := p.getMutation(index); added != "" && index < p.metadataCount {
				expected.addFiles(file{path: added})
			}
			if index < p.dataFileCount {
				expected.addFiles(p.getDataFile(index))
			}
			if index < p.writeCount {
				written = append(written, p.getWrittenFile(index))
			}
		}
		other := p.getOtherClient(c, 1)
		return cmp.Or(
			other.verifyListing(path.Dir(p.getDataFile(mountIndex).path), expected.addFiles(written...)),
			other.verifyFiles(written...))
	})
}
