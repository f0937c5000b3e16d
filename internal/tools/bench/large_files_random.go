package bench

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	mappedReferenceSize = 2048 * mebibyte
	// Each mount probes one page per probeDistance bytes, at random offsets.
	probeDistance = 512 * kibibyte

	alignmentFileSize = 1024 * mebibyte
	regionDistance    = 16 * mebibyte
	minRegionSize     = 512 * kibibyte
	maxRegionSize     = 4 * mebibyte
	regionCallSize    = 32 * kibibyte

	// The huge file is sparse. One page per hugeFilePageDistance bytes gives it the block
	// list of a dense file of 300 GiB.
	hugeFilePageCount    = 76_800
	hugeFilePageDistance = 4 * mebibyte
	hugeFileReadCount    = 4000
)

// measureMappedProbes takes random page faults in one reference on all mounts, as a k-mer classifier does.
func (l *largeFiles) measureMappedProbes() error {
	files := l.listFiles("mapped", 1, scaleSize(mappedReferenceSize, l.options.Scale))
	probes := randomReads{count: int(files[0].size / probeDistance), length: int64(unix.Getpagesize()), useMemory: true}
	return l.withColdFiles(files, l.newReadStep("mapped_probe", 1, func(p *phase, c *client, index int) error {
		return c.verifyRandomRanges(p, files[0], probes, l.newRandom(fmt.Sprint("probe", index)))
	}))
}

// measureRegions reads unaligned regions in random order, as a program that queries a BAM file does.
func (l *largeFiles) measureRegions() error {
	regionCount := l.scaleCount(alignmentFileSize / regionDistance)
	files := l.listFiles("alignments", l.mountCount, int64(regionCount)*regionDistance)
	return l.withColdFiles(files, l.newReadStep("regions", 1, func(p *phase, c *client, index int) error {
		f := files[index]
		random := l.newRandom(f.path)
		return c.withOpenFile(f.path, unix.O_RDONLY, func(d descriptor) error {
			for _, region := range random.Perm(regionCount) {
				start := int64(region)*regionDistance + random.Int64N(maxRegionSize)
				size := minRegionSize + random.Int64N(maxRegionSize-minRegionSize)
				err := p.timeOperation(size, func() error {
					return d.verifyRegion(f.content, start, start+size, regionCallSize)
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}))
}

// measureHugeFile reads random pages of one file with a long block list on all mounts.
func (l *largeFiles) measureHugeFile() error {
	f := l.newFile("huge", int64(l.scaleCount(hugeFilePageCount))*hugeFilePageDistance)
	writePages := func(d descriptor) error {
		for offset := int64(0); offset < f.size; offset += hugeFilePageDistance {
			if err := d.writeRange(f.content, offset, offset+smallCallSize, smallCallSize); err != nil {
				return err
			}
		}
		return d.sync()
	}
	readPages := func(p *phase, c *client, index int) error {
		random := l.newRandom(fmt.Sprint(f.path, index))
		return c.withOpenFile(f.path, unix.O_RDONLY, func(d descriptor) error {
			offsets := chooseOffsets(random, f.size, hugeFilePageDistance, l.scaleCount(hugeFileReadCount))
			for _, offset := range offsets {
				err := p.timeOperation(smallCallSize, func() error {
					return d.verifyRange(f.content, offset, smallCallSize)
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return runSteps(
		func() error {
			return l.setUp(1, func(c *client, _ int) error { return c.withOpenFile(f.path, createFlags, writePages) })
		},
		l.newReadStep("huge_file", 1, readPages),
		func() error { return l.removeFiles([]file{f}) },
	)
}
