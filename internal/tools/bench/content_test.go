package bench

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateContent(seed, key uint64, size int) []byte {
	data := make([]byte, size)
	content{table: newContentTable(seed), key: key}.fill(data, 0)
	return data
}

func TestContentIsIndependentOfCallBoundaries(t *testing.T) {
	whole := generateContent(1, 2, 5*contentPageSize)
	c := content{table: newContentTable(1), key: 2}
	part := make([]byte, 9000)
	c.fill(part, 4001)
	require.Equal(t, whole[4001:13001], part)

	_, found := c.findMismatch(part, 4001)
	require.False(t, found)
	part[8000] ^= 0x10
	offset, found := c.findMismatch(part, 4001)
	require.True(t, found)
	require.EqualValues(t, 12001, offset)
}

func TestContentIsIncompressibleAndDistinct(t *testing.T) {
	data := bytes.Join([][]byte{
		generateContent(1, 1, mebibyte), generateContent(1, 2, mebibyte), generateContent(2, 1, mebibyte),
	}, nil)
	pages := map[string]bool{}
	for offset := 0; offset < len(data); offset += contentPageSize {
		pages[string(data[offset:offset+contentPageSize])] = true
	}
	require.Len(t, pages, len(data)/contentPageSize)

	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), len(data))
}

func BenchmarkVerify(b *testing.B) {
	data := generateContent(1, 2, transferSize)
	c := content{table: newContentTable(1), key: 2}
	b.SetBytes(transferSize)
	for b.Loop() {
		c.findMismatch(data, 0)
	}
}
