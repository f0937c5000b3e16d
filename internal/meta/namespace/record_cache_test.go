package namespace

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// Each batch first writes garbage to two keys and then its own number. Some
// values are too long to cache, so readers also fill and bypass cells.
func TestCachedReadsNeverSeePartOfBatch(t *testing.T) {
	const batchCount, garbage = 5000, 1 << 60
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true})
	require.NoError(t, err)
	defer database.Close()
	records, keys := newRecordCache(), []key{key("a"), key("b")}
	var published atomic.Uint64
	var readers errgroup.Group
	for range 2 {
		readers.Go(func() error {
			for index, highest := 0, uint64(0); highest < batchCount; index++ {
				highest = max(highest, published.Load())
				value, err := records.read(database, keys[index%2])
				number, _ := binary.Uvarint(value)
				if err != nil || number < highest || number == garbage {
					//nolint:errorlint // err may be nil.
					return fmt.Errorf("read %d after %d, with error %v", number, highest, err)
				}
				highest = number
			}
			return nil
		})
	}
	for number := uint64(1); number <= batchCount; number++ {
		batch := database.NewBatch()
		for _, written := range []uint64{garbage, number} {
			for index, k := range keys {
				value := append(binary.AppendUvarint(nil, written),
					make([]byte, int(number)%(3+index)*maxCachedBytes/2)...)
				records.recordWrite(k, value)
				require.NoError(t, batch.Set(k, value, nil))
			}
		}
		require.NoError(t, batch.Commit(pebble.NoSync))
		records.publishWrites()
		published.Store(number)
	}
	require.NoError(t, readers.Wait())
}

func TestNameFilterNeverHidesName(t *testing.T) {
	filter, space := newNameFilter(), keyspace{prefix: make([]byte, tableKeyLength-1)}
	makeKey := func(directory ids.Inode, index int) key {
		return space.makeEntryKey(directory, fmt.Append(nil, index))
	}
	filter.add(makeKey(1, 0), true)
	filter.add(makeKey(2, 1), false)
	require.False(t, filter.isAbsent(makeKey(1, 0)))
	require.True(t, filter.isAbsent(makeKey(1, 1)))
	require.False(t, filter.isAbsent(makeKey(2, 0)), "the directory had entries before the filter saw it")

	filter.nameCount = maxFilteredNames
	filter.add(makeKey(1, 1), false)
	require.False(t, filter.isAbsent(makeKey(1, 0)), "a full filter forgets the directory with its names")
}
