package bufpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetWastesLessThanHalf(t *testing.T) {
	for shift := minShift; shift <= maxShift+1; shift++ {
		for _, length := range []int{1<<shift - 1, 1 << shift, getCapacity(shift), getCapacity(shift) + 1} {
			buffer := Get(length)
			require.Len(t, buffer, length)
			require.Less(t, cap(buffer), 2*length)
			Put(buffer)
		}
	}
}

func TestBlockWithItsHashTreeStaysInSizeClass(t *testing.T) {
	for _, length := range []int{64 << 10, 128 << 10, 4 << 20} {
		require.Equal(t, cap(Get(length)), cap(Get(length+4040)))
	}
}

func TestPutIgnoresSuffixOfBuffer(t *testing.T) {
	suffix := Get(4096)[1:]
	Put(suffix)
	Put(nil)
	require.NotSame(t, &suffix[0], &Get(4096)[0])
}
