package bench

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
)

const (
	contentPageSize = 4 * kibibyte
	// windowCount is the number of offsets at which a page can start in each half of the table.
	windowCount = 128 * kibibyte
)

// contentTable is random data from which all contents of a run derive. A page of a file is
// the XOR of two windows of the table, chosen by a hash of the file's key and the page's
// index. That gives 2^34 different pages with no repeated substring for a compressor to
// find, at the cost of one XOR over data that stays in the CPU cache.
type contentTable struct {
	left, right [windowCount + contentPageSize]byte
}

func newContentTable(seed uint64) *contentTable {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	source := rand.NewChaCha8(key)
	table := new(contentTable)
	_, _ = source.Read(table.left[:]) // ChaCha8.Read never fails
	_, _ = source.Read(table.right[:])
	return table
}

// content is the expected bytes of one file.
type content struct {
	table *contentTable
	key   uint64
	size  int64
}

// file is a path relative to the run's directory, and the content expected there.
type file struct {
	path string
	content
}

// withPath returns the same content under another path.
func (f file) withPath(path string) file {
	return file{path: path, content: f.content}
}

// fill sets buffer to the bytes from offset on.
func (c content) fill(buffer []byte, offset int64) {
	for len(buffer) > 0 {
		var source rand.PCG
		source.Seed(c.key, uint64(offset/contentPageSize))
		hash := source.Uint64()
		pageOffset := uint64(offset % contentPageSize)
		length := min(uint64(len(buffer)), contentPageSize-pageOffset)
		subtle.XORBytes(buffer,
			c.table.left[hash%windowCount+pageOffset:][:length],
			c.table.right[(hash>>32)%windowCount+pageOffset:][:length])
		buffer, offset = buffer[length:], offset+int64(length)
	}
}

// findMismatch compares actual with the bytes from offset on, and returns the file offset
// of the first difference.
func (c content) findMismatch(actual []byte, offset int64) (mismatchOffset int64, found bool) {
	var page [contentPageSize]byte
	for len(actual) > 0 {
		expected := page[:min(len(actual), contentPageSize)]
		c.fill(expected, offset)
		if !bytes.Equal(expected, actual[:len(expected)]) {
			for index := 0; index < len(expected) && expected[index] == actual[index]; index++ {
				offset++
			}
			return offset, true
		}
		actual, offset = actual[len(expected):], offset+int64(len(expected))
	}
	return 0, false
}
