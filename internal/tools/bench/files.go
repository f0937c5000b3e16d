package bench

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const (
	// transferSize is the size of the reads and writes that a workload does not specify.
	transferSize = 256 * kibibyte
	createFlags  = unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL
)

// writeRange writes the content from start to end in calls of callSize bytes.
func (d descriptor) writeRange(source content, start, end, callSize int64) error {
	buffer := bufpool.Get(int(min(callSize, end-start)))
	defer bufpool.Put(buffer)
	for offset := start; offset < end; offset += callSize {
		data := buffer[:min(callSize, end-offset)]
		source.fill(data, offset)
		if err := d.writeAt(data, offset); err != nil {
			return err
		}
	}
	return nil
}

func (d descriptor) compare(expected content, actual []byte, offset int64) error {
	if mismatchOffset, found := expected.findMismatch(actual, offset); found {
		return newWrongAnswer("%s differs from the saved content at offset %d", d.path, mismatchOffset)
	}
	return nil
}

// verifyRange reads length bytes at offset in one call. It expects a short read exactly
// where the content ends.
func (d descriptor) verifyRange(expected content, offset, length int64) error {
	buffer := bufpool.Get(int(length))
	defer bufpool.Put(buffer)
	actualLength, err := d.readAt(buffer, offset)
	if err != nil {
		return err
	}
	if expectedLength := min(length, expected.size-offset); int64(actualLength) != expectedLength {
		return newWrongAnswer("a read of %s at offset %d returned %d bytes, expected %d",
			d.path, offset, actualLength, expectedLength)
	}
	return d.compare(expected, buffer[:actualLength], offset)
}

// writeFile creates f without fsync.
func (c *client) writeFile(f file) error {
	return c.withOpenFile(f.path, createFlags, func(d descriptor) error {
		return d.writeRange(f.content, 0, f.size, transferSize)
	})
}

// saveFile creates f durably.
func (c *client) saveFile(f file) error {
	return c.withOpenFile(f.path, createFlags, func(d descriptor) error {
		if err := d.writeRange(f.content, 0, f.size, mebibyte); err != nil {
			return err
		}
		return d.sync()
	})
}

// verifyFiles reads each file to its end.
func (c *client) verifyFiles(files ...file) error {
	for _, f := range files {
		err := c.withOpenFile(f.path, unix.O_RDONLY, func(d descriptor) error {
			for offset := int64(0); offset <= f.size; offset += transferSize {
				if err := d.verifyRange(f.content, offset, transferSize); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// randomReads describes reads of distinct, aligned ranges of a file.
type randomReads struct {
	count     int
	length    int64
	useMemory bool // mmap instead of pread
}

// verifyRandomRanges records each read in p, which may be nil.
func (c *client) verifyRandomRanges(p *phase, f file, reads randomReads, random *rand.Rand) error {
	offsets := chooseOffsets(random, f.size, reads.length, reads.count)
	readAll := func(verify func(offset int64) error) error {
		for _, offset := range offsets {
			if err := p.timeOperation(reads.length, func() error { return verify(offset) }); err != nil {
				return err
			}
		}
		return nil
	}
	return c.withOpenFile(f.path, unix.O_RDONLY, func(d descriptor) error {
		if !reads.useMemory {
			return readAll(func(offset int64) error { return d.verifyRange(f.content, offset, reads.length) })
		}
		return d.withMapping(f.size, func(mapping []byte) error {
			return readAll(func(offset int64) error {
				pages := mapping[offset : offset+reads.length]
				if err := d.faultIn(pages); err != nil {
					return err
				}
				return d.compare(f.content, pages, offset)
			})
		})
	})
}

// chooseOffsets returns count distinct multiples of length below size, or all if there are fewer.
func chooseOffsets(random *rand.Rand, size, length int64, count int) []int64 {
	count = min(count, int(size/length))
	offsets := make([]int64, 0, count)
	chosen := make(map[int64]bool, count)
	for len(offsets) < count {
		if offset := random.Int64N(size/length) * length; !chosen[offset] {
			chosen[offset] = true
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

func (c *client) verifySize(f file) error {
	size, err := c.getSize(f.path)
	if err == nil && size != f.size {
		return newWrongAnswer("%s has size %d, expected %d", c.resolve(f.path), size, f.size)
	}
	return err
}

func (c *client) verifyAbsent(path string) error {
	_, err := c.getSize(path)
	if err == nil {
		return newWrongAnswer("%s exists, expected ENOENT", c.resolve(path))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// listing maps each name in a directory to whether it is a subdirectory.
type listing map[string]bool

func (l listing) addFiles(files ...file) listing {
	for _, f := range files {
		l[filepath.Base(f.path)] = false
	}
	return l
}

// list reads a directory and checks that no name appears twice.
func (c *client) list(path string) (listing, error) {
	entries, err := c.readDirectory(path)
	if err != nil {
		return nil, err
	}
	actual := make(listing, len(entries))
	for _, e := range entries {
		if _, found := actual[e.name]; found {
			return nil, newWrongAnswer("the listing of %s has %q twice", c.resolve(path), e.name)
		}
		actual[e.name] = e.isDirectory
	}
	return actual, nil
}

// compareListing checks that actual has all required entries and only allowed ones.
func compareListing(path string, actual, required, allowed listing) error {
	for name := range required {
		if _, found := actual[name]; !found {
			return newWrongAnswer("the listing of %s lacks %q", path, name)
		}
	}
	for name, isDirectory := range actual {
		if expected, found := allowed[name]; !found || expected != isDirectory {
			return newWrongAnswer("the listing of %s has the unexpected entry %q (directory=%t)",
				path, name, isDirectory)
		}
	}
	return nil
}

func (c *client) verifyListing(path string, expected listing) error {
	actual, err := c.list(path)
	if err != nil {
		return err
	}
	return compareListing(c.resolve(path), actual, expected, expected)
}

// removeVerified lists a directory, expecting exactly the given files, and removes it.
func (c *client) removeVerified(path string, expected listing) error {
	if err := c.verifyListing(path, expected); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if err := c.unlink(filepath.Join(path, name)); err != nil {
			return err
		}
	}
	return c.removeDirectory(path)
}
