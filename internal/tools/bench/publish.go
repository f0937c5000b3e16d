package bench

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	publicationCount    = 4000
	publishJobsPerMount = 8
	publishedNameCount  = 64
	// contenderCount is the number of consecutive publications, on different mounts, that race for one claim file.
	contenderCount = 4
	// A publication starts with its index, from which a reader derives the size and the remaining bytes.
	publicationHeaderSize = 8

	publishDirectory = "shared"
)

// publisher runs the contended workload: all mounts rename files over the same few names, race to create claim
// files exclusively beside them, and read what the others have published.
type publisher struct {
	*runner
	count         int
	wonClaimCount atomic.Int64
}

func runPublish(r *runner) error {
	p := &publisher{
		runner: r, count: max(cmp.Or(r.options.JobCount, r.scaleCount(publicationCount)), publishedNameCount),
	}
	directories := []string{publishDirectory}
	for mountIndex := range r.mountCount {
		directories = append(directories, formatStagingDirectory(mountIndex))
	}
	return runSteps(
		func() error { return r.makeDirectories(directories...) },
		func() error {
			return r.setUp(publishedNameCount, func(c *client, index int) error {
				return p.publishFile(c, index, index)
			})
		},
		func() error {
			return r.measureEach("publish", p.count, cmp.Or(r.options.JobsPerMount, publishJobsPerMount),
				p.runPublication)
		},
		p.verifyClaims,
	)
}

func formatStagingDirectory(mountIndex int) string { return fmt.Sprint("staging", mountIndex) }
func formatPublishedPath(nameIndex int) string {
	return fmt.Sprint(publishDirectory, "/result", nameIndex)
}

func (p *publisher) getPublication(index int) file {
	return p.newFile(fmt.Sprint("publication", index), kibibyte+int64(index%(8*kibibyte)))
}

// runPublication claims, publishes and reads two names. The names have Zipf popularity.
func (p *publisher) runPublication(c *client, index int) error {
	names := rand.NewZipf(p.newRandom(fmt.Sprint("names", index)), 1.1, 1, publishedNameCount-1)
	readName := func() error { return p.verifyPublished(c, int(names.Uint64())) }
	return runSteps(
		func() error { return p.createClaim(c, index/contenderCount) },
		func() error { return p.publishFile(c, index, int(names.Uint64())) },
		readName, readName,
	)
}

func (p *publisher) createClaim(c *client, claimIndex int) error {
	path := fmt.Sprint(publishDirectory, "/claim", claimIndex)
	err := c.withOpenFile(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, func(descriptor) error {
		p.wonClaimCount.Add(1)
		return nil
	})
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (p *publisher) publishFile(c *client, index, nameIndex int) error {
	publication := p.getPublication(index)
	data := make([]byte, publication.size)
	publication.fill(data, 0)
	binary.LittleEndian.PutUint64(data, uint64(index))
	stagingPath := formatStagingDirectory(c.mountIndex) + "/" + publication.path
	err := c.withOpenFile(stagingPath, createFlags, func(d descriptor) error {
		return runSteps(func() error { return d.writeAt(data, 0) }, d.sync)
	})
	if err != nil {
		return err
	}
	return c.rename(stagingPath, formatPublishedPath(nameIndex))
}

// verifyPublished expects one whole publication under a name.
func (p *publisher) verifyPublished(c *client, nameIndex int) error {
	return c.withOpenFile(formatPublishedPath(nameIndex), unix.O_RDONLY, func(d descriptor) error {
		var header [publicationHeaderSize]byte
		length, err := d.readAt(header[:], 0)
		if err != nil {
			return err
		}
		index := binary.LittleEndian.Uint64(header[:])
		if length < len(header) || index >= uint64(p.count) {
			return newWrongAnswer("%s starts with %x, which is the index of no publication", d.path, header[:length])
		}
		return d.verifyRange(p.getPublication(int(index)).content, publicationHeaderSize, 16*kibibyte)
	})
}

// verifyClaims expects as many successful exclusive creates as there are claim files.
func (p *publisher) verifyClaims() error {
	counts, err := gather(p.workers, p.wonClaimCount.Load())
	expected := int64(p.count+contenderCount-1) / contenderCount
	if actual := computeSum(counts); err == nil && p.isCoordinator() && actual != expected {
		p.recorder.recordFailure(newWrongAnswer("%d exclusive creates of %d names succeeded", actual, expected))
	}
	return err
}
