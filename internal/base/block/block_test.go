package block

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
	"lukechampine.com/blake3/bao"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
)

var testLengths = []int{
	1, 1024, 3*leafSize + 1, GroupSize, GroupSize + 1, 3 * GroupSize, 5*GroupSize - 7, MaxSize - 1, MaxSize,
}

func makeData(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

func TestSumMatchesPublishedVector(t *testing.T) {
	expected, err := ParseHash("6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85")
	require.NoError(t, err)
	require.Equal(t, expected, Sum([]byte("abc")))
	require.Equal(t, uint64(0x6437b3ac38465133), expected.Prefix())
}

func TestEveryGroupVerifiesAgainstThePlainHash(t *testing.T) {
	for _, blockLength := range testLengths {
		data, tree := makeData(blockLength), make([]byte, TreeSize(blockLength))
		hash := BuildTree(tree, data)
		require.Equal(t, Hash(blake3.Sum256(data)), hash)
		require.Equal(t, hash, Sum(data))
		for position := 0; position < blockLength; position += GroupSize {
			offset, length := AlignRange(position, 1, blockLength)
			require.NoError(t, VerifyRange(hash, blockLength, offset, data[offset:offset+length], tree))
		}
	}
}

func TestVerifyPayloadRejectsDamage(t *testing.T) {
	const blockLength, offset, length = 5*GroupSize - 7, GroupSize, 2 * GroupSize
	data, tree := makeData(blockLength), make([]byte, TreeSize(blockLength))
	hash := BuildTree(tree, data)
	payload := slices.Concat(data[offset:offset+length], tree)
	verified, err := VerifyPayload(hash, blockLength, offset, length, payload)
	require.NoError(t, err)
	require.Equal(t, data[offset:offset+length], verified)

	flipBit := func(index int) []byte {
		damaged := slices.Clone(payload)
		damaged[index] ^= 1
		return damaged
	}
	for name, damaged := range map[string][]byte{
		"data bit":    flipBit(length - 1),
		"length bit":  flipBit(length),
		"tree bit":    flipBit(length + 8),
		"truncated":   payload[:len(payload)-1],
		"empty":       nil,
		"other range": slices.Concat(data[:length], tree),
	} {
		_, err := VerifyPayload(hash, blockLength, offset, length, damaged)
		require.True(t, fserr.Is(err, fserr.Corrupt), "%s: %v", name, err)
	}
}

func TestCheckRangeRejectsUnverifiableRanges(t *testing.T) {
	const blockLength = 2*GroupSize + 10
	for _, invalid := range [][2]int{
		{0, 0}, {1, GroupSize}, {0, 10}, {2 * GroupSize, 11}, {-GroupSize, GroupSize}, {3 * GroupSize, GroupSize},
	} {
		require.True(t, fserr.Is(CheckRange(invalid[0], invalid[1], blockLength), fserr.Invalid), "range %v", invalid)
	}
}

func TestHashListRoundTrip(t *testing.T) {
	hashes := []Hash{Sum([]byte("a")), Sum([]byte("b"))}
	decoded, err := HashesFromBytes(slices.Concat(hashes[0][:], hashes[1][:]))
	require.NoError(t, err)
	require.Equal(t, hashes, decoded)
	_, err = HashesFromBytes(make([]byte, HashSize+1))
	fserrtest.RequireKind(t, err, fserr.Invalid)
}

func BenchmarkSum(b *testing.B) {
	data := makeData(MaxSize)
	b.SetBytes(MaxSize)
	for b.Loop() {
		Sum(data)
	}
}

func BenchmarkBuildTree(b *testing.B) {
	data, tree := makeData(MaxSize), make([]byte, TreeSize(MaxSize))
	b.SetBytes(MaxSize)
	for b.Loop() {
		BuildTree(tree, data)
	}
}

func TestHashAndTreeEqualThoseOfTheLibrary(t *testing.T) {
	lengths := []int{0, 1, MaxSize/2 + 1, MaxSize - 1, MaxSize}
	for _, boundary := range []int{1 << 10, leafSize, 3 * leafSize, GroupSize, 2 * GroupSize, 5 * GroupSize} {
		lengths = append(lengths, boundary-1, boundary, boundary+1)
	}
	for _, length := range lengths {
		data, tree := makeData(length), make([]byte, TreeSize(length))
		expectedTree, _ := bao.EncodeBuf(data, groupShift, true)
		require.Equal(t, Hash(blake3.Sum256(data)), Sum(data), length)
		require.Equal(t, Sum(data), BuildTree(tree, data), length)
		require.Equal(t, expectedTree[:len(tree)], tree, length)
	}
}
