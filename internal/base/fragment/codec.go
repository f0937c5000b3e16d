package fragment

import (
	"bytes"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// getEncoder's matrix is part of the on-disk format. Callers are concurrent already, so it starts no goroutine.
var getEncoder = sync.OnceValue(func() reedsolomon.Encoder {
	encoder, err := reedsolomon.New(DataCount, ParityCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err)
	}
	return encoder
})

// Column is the same range of each slice of a stripe, padded with zeros to one length. An unknown part is nil.
type Column [Count][]byte

// RestoreData sets the unknown data parts. It needs DataCount known parts.
func (column *Column) RestoreData() error { return getEncoder().ReconstructData(column[:]) }

// RestoreAll sets all unknown parts.
func (column *Column) RestoreAll() error { return getEncoder().Reconstruct(column[:]) }

// ComputeParity returns the parity slice with index of the block data, in a bufpool buffer. It checks that
// the slice restores the first data slice.
func ComputeParity(data []byte, index int) ([]byte, error) {
	stride := GetStride(len(data))
	var column Column
	for part := range column {
		column[part] = data[min(part*stride, len(data)):min((part+1)*stride, len(data))]
		if len(column[part]) < stride {
			padded := bufpool.Get(stride)
			clear(padded[copy(padded, column[part]):])
			if column[part] = padded; part != index {
				defer bufpool.Put(padded)
			}
		}
	}
	if err := getEncoder().Encode(column[:]); err != nil {
		return nil, err
	}
	var trial Column
	copy(trial[1:DataCount], column[1:DataCount])
	trial[0], trial[index] = bufpool.Get(stride)[:0], column[index]
	defer bufpool.Put(trial[0])
	if err := getEncoder().ReconstructData(trial[:]); err != nil || !bytes.Equal(trial[0], column[0]) {
		return nil, fserr.New(fserr.Internal, "new parity %d does not restore its block (error: %v)", index, err)
	}
	return column[index], nil
}
