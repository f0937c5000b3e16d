package bench

import (
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	largeFileJobsPerMount = 16
	streamCallSize        = 64 * kibibyte
	smallCallSize         = 4 * kibibyte
	// These are the sizes and counts for each mount at scale 1.
	sharedReferenceSize = 512 * mebibyte
	idleReferenceSize   = 256 * mebibyte
	smallCallFileSize   = 64 * mebibyte
	streamFileSize      = 128 * mebibyte
	mergeFileSize       = 8 * mebibyte
	mergeFileCount      = 256
)

// largeFileParts lists the parts of the large-files workload in the order in which they run.
var largeFileParts = []struct {
	name string
	run  func(*largeFiles) error
}{
	{"shared-load", (*largeFiles).measureSharedLoad},
	{"mapped-probe", (*largeFiles).measureMappedProbes},
	{"streams", (*largeFiles).measureStreams},
	{"merge", (*largeFiles).measureMerge},
	{"regions", (*largeFiles).measureRegions},
	{"huge-file", (*largeFiles).measureHugeFile},
	{"small-calls", (*largeFiles).measureSmallCalls},
	{"idle-reference", (*largeFiles).measureIdleReference},
}

func listLargeFileParts() (names []string) {
	for _, part := range largeFileParts {
		names = append(names, part.name)
	}
	return names
}

// largeFiles measures the access patterns of files that exceed a client's block cache.
type largeFiles struct {
	*runner
	jobsPerMount int
	// servedBytes has what the storage nodes served in each read phase.
	servedBytes map[string]float64
}

func runLargeFiles(r *runner) error {
	l := &largeFiles{r, cmp.Or(r.options.JobsPerMount, largeFileJobsPerMount), make(map[string]float64)}
	r.summarize = func(report *Report) {
		report.setRatio("shared_load_time_over_one_job",
			report.GetPhase("shared_load").Seconds, report.GetPhase("one_job_load").Seconds)
		for name, servedBytes := range l.servedBytes {
			read := report.GetPhase(name)
			report.setRatio(name+"_storage_bytes_over_read_bytes", servedBytes, read.BytesPerSecond*read.Seconds)
		}
	}
	for _, part := range largeFileParts {
		if !r.options.includesPart(part.name) {
			continue
		}
		if err := part.run(l); err != nil {
			return err
		}
	}
	return nil
}

// listFiles describes count files. File i is read through mount i % mountCount.
func (l *largeFiles) listFiles(prefix string, count int, size int64) []file {
	files := make([]file, count)
	for index := range files {
		files[index] = l.newFile(fmt.Sprintf("%s_%d", prefix, index), size)
	}
	return files
}

// withColdFiles saves each file through another mount than its reader's, runs steps, and
// removes the files.
func (l *largeFiles) withColdFiles(files []file, steps ...func() error) error {
	saveNextFile := func(c *client, index int) error { return c.saveFile(files[(index+1)%len(files)]) }
	return runSteps(
		func() error { return l.setUp(len(files), saveNextFile) },
		func() error { return runSteps(steps...) },
		func() error { return l.removeFiles(files) },
	)
}

func (l *largeFiles) removeFiles(files []file) error {
	if l.options.KeepFiles {
		return nil
	}
	return l.verify(len(files), func(c *client, index int) error { return c.unlink(files[index].path) })
}

// newReadStep returns a step that times jobsPerMount concurrent jobs on each mount.
func (l *largeFiles) newReadStep(name string, jobsPerMount int, job func(*phase, *client, int) error) func() error {
	return func() error {
		load, err := l.observeStorageLoad(func() error {
			return l.measureBatch(name, jobsPerMount*l.mountCount, jobsPerMount, job)
		})
		for node, servedBytes := range load.last.servedBytes {
			l.servedBytes[name] += float64(servedBytes - load.first.servedBytes[node])
		}
		return err
	}
}

// newScanStep is newReadStep for jobs of which job i reads all of file i % len(files).
func (l *largeFiles) newScanStep(name string, jobsPerMount int, files []file, flags int, callSize int64) func() error {
	return l.newReadStep(name, jobsPerMount, func(p *phase, c *client, index int) error {
		f := files[index%len(files)]
		return p.timeOperation(f.size, func() error {
			return c.withOpenFile(f.path, flags, func(d descriptor) error {
				return d.verifyRegion(f.content, 0, f.size, callSize)
			})
		})
	})
}

// verifyRegion reads from start to end in calls of callSize bytes.
func (d descriptor) verifyRegion(expected content, start, end, callSize int64) error {
	for offset := start; offset < end; offset += callSize {
		if err := d.verifyRange(expected, offset, min(callSize, end-offset)); err != nil {
			return err
		}
	}
	return nil
}

// coldScan describes jobCount jobs on each mount that read fileCount new files between them.
type coldScan struct {
	name                string
	jobCount, fileCount int
	size                int64
	flags               int
	callSize            int64
}

func (l *largeFiles) measureColdScans(scans ...coldScan) error {
	for _, s := range scans {
		files := l.listFiles(s.name, s.fileCount*l.mountCount, scaleSize(s.size, l.options.Scale))
		if err := l.withColdFiles(files, l.newScanStep(s.name, s.jobCount, files, s.flags, s.callSize)); err != nil {
			return err
		}
	}
	return nil
}

// measureSharedLoad loads a cold reference as aligners do: one job alone, then all jobs of a mount.
func (l *largeFiles) measureSharedLoad() error {
	return l.measureColdScans(
		coldScan{"one_job_load", 1, 1, sharedReferenceSize, unix.O_RDONLY, streamCallSize},
		coldScan{"shared_load", l.jobsPerMount, 1, sharedReferenceSize, unix.O_RDONLY, streamCallSize})
}

func (l *largeFiles) measureStreams() error {
	return l.measureColdScans(
		coldScan{"streams", l.jobsPerMount, l.jobsPerMount, streamFileSize, unix.O_RDONLY, streamCallSize})
}

// measureMerge reads hundreds of open files in turn, as the last pass of an external sort does.
func (l *largeFiles) measureMerge() error {
	files := l.listFiles("merge", l.scaleCount(mergeFileCount)*l.mountCount, mergeFileSize)
	var openAndMerge func(p *phase, c *client, opened []descriptor) error
	openAndMerge = func(p *phase, c *client, opened []descriptor) (err error) {
		if next := c.mountIndex + len(opened)*l.mountCount; next < len(files) {
			return c.withOpenFile(files[next].path, unix.O_RDONLY, func(d descriptor) error {
				return openAndMerge(p, c, append(opened, d))
			})
		}
		for offset := int64(0); offset < mergeFileSize; offset += streamCallSize {
			for index := 0; index < len(opened) && err == nil; index++ {
				err = p.timeOperation(streamCallSize, func() error {
					return opened[index].verifyRange(files[c.mountIndex+index*l.mountCount].content,
						offset, streamCallSize)
				})
			}
		}
		return err
	}
	merge := func(p *phase, c *client, _ int) error { return openAndMerge(p, c, nil) }
	return l.withColdFiles(files, l.newReadStep("merge", 1, merge))
}

func (l *largeFiles) measureSmallCalls() error {
	written := streamOps{l.runner, "4k", l.mountCount, scaleSize(smallCallFileSize, l.options.Scale), smallCallSize}
	files := make([]file, l.mountCount)
	for index := range files {
		files[index] = written.getFile((index + 1) % l.mountCount)
	}
	return runSteps(
		written.measureWrite,
		l.newScanStep("read_4k_o_rdwr", 1, files, unix.O_RDWR, smallCallSize),
		func() error { return l.removeFiles(files) },
		func() error {
			return l.measureColdScans(coldScan{"read_4k", 1, 1, smallCallFileSize, unix.O_RDONLY, smallCallSize})
		},
	)
}

// measureIdleReference reads a cached reference again after calls that change none of its bytes.
func (l *largeFiles) measureIdleReference() error {
	files := l.listFiles("idle", l.mountCount, scaleSize(idleReferenceSize, l.options.Scale))
	newScanStep := func(name string) func() error { return l.newScanStep(name, 1, files, unix.O_RDONLY, mebibyte) }
	newOpenStep := func(flags int, use func(descriptor) error) func() error {
		open := func(c *client, index int) error { return c.withOpenFile(files[index].path, flags, use) }
		return func() error { return l.setUp(len(files), open) }
	}
	updateTimes := func(d descriptor) error {
		return d.client.call("utimes", d.path, func() error { return unix.Futimes(d.number, nil) })
	}
	return l.withColdFiles(files,
		newScanStep("first_read"), newScanStep("reread"),
		newOpenStep(unix.O_WRONLY, updateTimes), newScanStep("reread_after_touch"),
		newOpenStep(unix.O_RDWR, func(descriptor) error { return nil }), newScanStep("reread_after_o_rdwr"),
	)
}
