// Package storagetest makes blocks and damages stored copies for tests.
package storagetest

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// Block is a block with its hash.
type Block struct {
	Hash block.Hash
	Data []byte
}

// MakeBlock returns an incompressible block that depends only on its arguments.
func MakeBlock(seed, length int) Block {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, length)
	_, _ = rand.NewChaCha8(key).Read(data) // ChaCha8.Read never fails.
	return Block{Hash: block.Sum(data), Data: data}
}

// MakeBlocks returns the blocks with the seeds from 0 to count-1.
func MakeBlocks(count, length int) []Block {
	blocks := make([]Block, count)
	for seed := range blocks {
		blocks[seed] = MakeBlock(seed, length)
	}
	return blocks
}

// FlipBit inverts one bit, at offset from the start of the first occurrence of
// pattern, in each segment of the store in directory that contains pattern.
func FlipBit(t testing.TB, fs vfs.FS, directory string, pattern []byte, offset int) {
	t.Helper()
	directory = fs.PathJoin(directory, "segments")
	names, err := fs.List(directory)
	require.NoError(t, err)
	var flipCount int
	for _, name := range names {
		file, err := fs.OpenReadWrite(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if start := bytes.Index(content, pattern); start >= 0 {
			_, err = file.WriteAt([]byte{content[start+offset] ^ 1}, int64(start+offset))
			require.NoError(t, err)
			flipCount++
		}
		require.NoError(t, file.Close())
	}
	require.Positive(t, flipCount, "no segment in %q contains the pattern", directory)
}
