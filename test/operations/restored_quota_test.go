package operations

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/tools/backupfile"
)

// splitBackup returns the header of a backup with the pages of shard, and all other pages.
func splitBackup(t *testing.T, path string, shard ids.GroupID) (first, second []proto.Message) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	require.NoError(t, err)
	input := bufio.NewReader(decompressor)
	first = []proto.Message{new(backuppb.FileHeader)}
	require.NoError(t, protodelim.UnmarshalFrom(input, first[0]))
	for {
		page := new(backuppb.Page)
		switch err := protodelim.UnmarshalFrom(input, page); {
		case err != nil:
			require.ErrorIs(t, err, io.EOF)
			return first, second
		case page.ShardId == uint32(shard):
			first = append(first, page)
		default:
			second = append(second, page)
		}
	}
}

func TestSlowRestoreKeepsQuotas(t *testing.T) {
	const projectCount, pauseBeyondQuotaCleanup = 12, 11 * time.Second
	f, ctx := startSmallFixture(t), t.Context()
	files := f.Connect(t)
	for index := range projectCount {
		writeFiles(t, files, fmt.Sprint("/project", index), 0)
		require.NoError(t, files.SetQuota(ctx, fmt.Sprint("/project", index), client.QuotaAmount{Bytes: 1 << 20}))
	}
	require.NoError(t, files.Close())
	path, _ := f.createBackup()
	f.replaceMetadataNodes()
	file, endpoint := f.NewAdminEndpoint(t)
	control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
	clusterMap, err := control.RefreshMap(ctx)
	require.NoError(t, err)
	first, second := splitBackup(t, path, clusterMap.GetShard(ids.RootInode.Slot()))

	input, output := io.Pipe()
	defer input.Close()
	go func() {
		compressor := gzip.NewWriter(output)
		writeMessages := func(messages []proto.Message) error {
			for _, message := range messages {
				if _, err := protodelim.MarshalTo(compressor, message); err != nil {
					return err
				}
			}
			return compressor.Flush()
		}
		err := writeMessages(first)
		time.Sleep(pauseBeyondQuotaCleanup)
		output.CloseWithError(errors.Join(err, writeMessages(second), compressor.Close()))
	}()
	_, err = backupfile.Restore(ctx, control, input)
	require.NoError(t, err)
	f.StartStoppedNodes()
	f.requireHealthy()
	quotas, err := f.Connect(t).ListQuotas(ctx)
	require.NoError(t, err)
	require.Len(t, quotas, projectCount)
	for _, quota := range quotas {
		require.EqualValues(t, 1<<20, quota.Limit.Bytes, quota.Path)
	}
}
