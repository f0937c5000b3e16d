package bench

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	singleStreamSize = 1024 * mebibyte
	largeFileSize    = 128 * mebibyte
	smallIOFileSize  = 16 * mebibyte
	// randomFraction is the inverse of the share of a file that a random phase touches.
	randomFraction = 8
)

// streamOps measures reads and writes of callSize bytes on count files, one per mount.
// Each read phase uses another mount, so that it starts with a cold client cache.
type streamOps struct {
	*runner
	name     string
	count    int
	size     int64
	callSize int64
}

func measureLargeIO(r *runner) error {
	single := streamOps{r, "1m_one_stream", 1, scaleSize(singleStreamSize, r.options.Scale), mebibyte}
	parallel := streamOps{r, "1m", r.mountCount, scaleSize(largeFileSize, r.options.Scale), mebibyte}
	ranges := randomReads{count: int(parallel.size / referenceRangeSize / randomFraction), length: referenceRangeSize}
	mappedRanges := ranges
	mappedRanges.useMemory = true
	return runSteps(
		single.measureWrite, single.measureRead, single.removeFiles,
		parallel.measureWrite, parallel.measureRead,
		func() error { return parallel.measureRandomReads("random_read_64k", 2, ranges) },
		func() error { return parallel.measureRandomReads("random_mmap_64k", 3, mappedRanges) },
		parallel.measureRandomWrites, parallel.removeFiles,
	)
}

func measureSmallIO(r *runner) error {
	small := streamOps{r, "4k", r.mountCount, scaleSize(smallIOFileSize, r.options.Scale), 4 * kibibyte}
	ranges := randomReads{count: small.countRandomCalls(), length: small.callSize}
	return runSteps(
		small.measureWrite, small.measureRead,
		func() error { return small.measureRandomReads("random_read_4k", 2, ranges) },
		small.measureRandomWrites, small.removeFiles,
	)
}

func (o streamOps) getFile(index int) file {
	return o.newFile(fmt.Sprintf("stream_%s_%d", o.name, index), o.size)
}

func (o streamOps) countRandomCalls() int {
	return max(1, int(o.size/o.callSize/randomFraction))
}

func (o streamOps) listOffsets() []int64 {
	offsets := make([]int64, o.size/o.callSize)
	for index := range offsets {
		offsets[index] = int64(index) * o.callSize
	}
	return offsets
}

// write records one operation per call. The phase's duration includes fsync and close.
func (o streamOps) write(p *phase, c *client, f file, flags int, offsets []int64) error {
	return c.withOpenFile(f.path, flags, func(d descriptor) error {
		for _, offset := range offsets {
			err := p.timeOperation(o.callSize, func() error {
				return d.writeRange(f.content, offset, offset+o.callSize, o.callSize)
			})
			if err != nil {
				return err
			}
		}
		return d.sync()
	})
}

// read verifies a whole file, whose expected content may vary by offset.
func (o streamOps) read(p *phase, c *client, path string, getExpected func(offset int64) content) error {
	return c.withOpenFile(path, unix.O_RDONLY, func(d descriptor) error {
		for _, offset := range o.listOffsets() {
			err := p.timeOperation(o.callSize, func() error {
				return d.verifyRange(getExpected(offset), offset, o.callSize)
			})
			if err != nil {
				return err
			}
		}
		return d.verifyRange(getExpected(0), o.size, o.callSize) // expects the end of the file
	})
}

func (o streamOps) measureWrite() error {
	return o.measureBatch("write_"+o.name, o.count, 1, func(p *phase, c *client, index int) error {
		return o.write(p, c, o.getFile(index), createFlags, o.listOffsets())
	})
}

func (o streamOps) measureRead() error {
	return o.measureBatch("read_"+o.name, o.count, 1, func(p *phase, c *client, index int) error {
		f := o.getFile(index)
		return o.read(p, o.getOtherClient(c, 1), f.path, func(int64) content { return f.content })
	})
}

func (o streamOps) measureRandomReads(name string, distance int, reads randomReads) error {
	return o.measureBatch(name, o.count, 1, func(p *phase, c *client, index int) error {
		f := o.getFile(index)
		return o.getOtherClient(c, distance).verifyRandomRanges(p, f, reads, o.newRandom(name+f.path))
	})
}

func (o streamOps) measureRandomWrites() error {
	planOverwrite := func(index int) (file, []int64) {
		path := o.getFile(index).path
		return o.newFile(path+" overwritten", o.size).withPath(path),
			chooseOffsets(o.newRandom(path), o.size, o.callSize, o.countRandomCalls())
	}
	err := o.measureBatch("random_write_"+o.name, o.count, 1, func(p *phase, c *client, index int) error {
		overwrite, offsets := planOverwrite(index)
		return o.write(p, c, overwrite, unix.O_WRONLY, offsets)
	})
	if err != nil {
		return err
	}
	return o.verify(o.count, func(c *client, index int) error {
		original := o.getFile(index)
		overwrite, offsets := planOverwrite(index)
		slices.Sort(offsets)
		return o.read(nil, o.getOtherClient(c, 1), original.path, func(offset int64) content {
			if _, found := slices.BinarySearch(offsets, offset); found {
				return overwrite.content
			}
			return original.content
		})
	})
}

func (o streamOps) removeFiles() error {
	return o.verify(o.count, func(c *client, index int) error { return c.unlink(o.getFile(index).path) })
}
