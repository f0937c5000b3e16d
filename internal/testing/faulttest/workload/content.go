package workload

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// A value identifies a content and determines all its bytes. Its low sizeBits bits are the
// size, and the content starts with the value, so a reader can verify any version alone.
const (
	sizeBits  = 24
	valueSize = 8
	blockSize = 4 << 20
)

func newValue(size int) uint64 {
	return (rand.Uint64()|1)<<sizeBits | uint64(size)
}

func getSize(value uint64) int {
	return int(value & (1<<sizeBits - 1))
}

func generateContent(value uint64) []byte {
	data := make([]byte, getSize(value)+valueSize)
	source := rand.NewPCG(value, 0)
	for offset, word := 0, value; offset < getSize(value); offset, word = offset+valueSize, source.Uint64() {
		binary.LittleEndian.PutUint64(data[offset:], word)
	}
	return data[:getSize(value)]
}

// identifyContent returns the value of data, which must be one version or a prefix of one. prefixLength is 0
// for a whole version. Different data never has the same result.
func identifyContent(data []byte) (value uint64, prefixLength int, err error) {
	if len(data) == 0 {
		return history.ValueEmpty, 0, nil
	}
	var header [valueSize]byte
	copy(header[:], data)
	value = binary.LittleEndian.Uint64(header[:])
	if len(data) < valueSize {
		return value, len(data), nil
	}
	if len(data) > getSize(value) {
		return value, 0, newCorruption("the file has %d bytes, but its first bytes belong to a version of %d",
			len(data), getSize(value))
	}
	if len(data) < getSize(value) {
		prefixLength = len(data)
	}
	expected := generateContent(value)
	if bytes.HasPrefix(expected, data) {
		return value, prefixLength, nil
	}
	offset := 0
	for data[offset] == expected[offset] {
		offset++
	}
	return value, 0, newCorruption("the file of %d bytes differs from its version at offset %d: % x, expected % x",
		len(data), offset, data[offset:min(offset+8, len(data))], expected[offset:min(offset+8, len(data))])
}
