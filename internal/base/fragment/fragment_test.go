package fragment

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

func makeBlock(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func makeColumn(t *testing.T, data []byte) (column Column) {
	stride := GetStride(len(data))
	for index := range DataCount {
		column[index] = make([]byte, stride)
		length := copy(column[index], data[min(index*stride, len(data)):])
		require.Equal(t, length, GetSliceLength(len(data), index))
	}
	for index := DataCount; index < Count; index++ {
		var err error
		column[index], err = ComputeParity(data, index)
		require.NoError(t, err)
	}
	return column
}

func TestAnyEightSlicesRestoreTheBlock(t *testing.T) {
	for _, length := range []int{MinBlockLength, MinBlockLength + 1, 1_000_001} {
		data := makeBlock(length)
		complete := makeColumn(t, data)
		for lost := range uint(1 << Count) {
			if bits.OnesCount(lost) != ParityCount {
				continue
			}
			column := complete
			for index := range column {
				if lost&(1<<index) != 0 {
					column[index] = nil
				}
			}
			require.NoError(t, column.RestoreData())
			require.True(t, bytes.Equal(data, bytes.Join(column[:DataCount], nil)[:length]), "lost %b", lost)
		}
	}
}

// Row r of the matrix has the inverse of r XOR c in column c, in GF(2^8) with the polynomial 0x11d.
func TestParityHasTheSpecifiedMatrix(t *testing.T) {
	multiply := func(left, right int) (product int) {
		for ; right > 0; right >>= 1 {
			product ^= left * (right & 1)
			left = left<<1 ^ left>>7*0x11d
		}
		return product
	}
	data := make([]byte, MinBlockLength)
	for index := range DataCount {
		data[index*block.GroupSize+index] = 1
	}
	column := makeColumn(t, data)
	for row := DataCount; row < Count; row++ {
		for index := range DataCount {
			require.Equal(t, 1, multiply(int(column[row][index]), row^index))
		}
	}
}

func TestVerificationDetectsEachChangedByteOfPrefixAndTree(t *testing.T) {
	for _, length := range []int{MinBlockLength + 1, 3_000_000, block.MaxSize} {
		tree := make([]byte, block.TreeSize(length))
		hash := block.BuildTree(tree, makeBlock(length))
		require.NoError(t, block.VerifyTree(hash, length, tree))
		for offset := range tree {
			tree[offset]++
			require.Error(t, block.VerifyTree(hash, length, tree))
			tree[offset]--
		}
		stored := Encode(Header{hash, length, 9, tree}, makeBlock(GetStride(length)))
		require.NoError(t, Verify(MakeKey(hash, 9), stored))
		require.Error(t, Verify(MakeKey(hash, 8), stored))
		for offset := 0; offset < len(stored); offset += 1 + offset/16 {
			stored[offset]++
			require.Error(t, Verify(MakeKey(hash, 9), stored))
			stored[offset]--
		}
	}
}
