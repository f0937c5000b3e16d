package operations

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// editHistoryBatches rewrites a backup file with the result of edit for each history batch.
func editHistoryBatches(t *testing.T, path string, edit func(value []byte) []byte) {
	const historyBatchTable = 'B'
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(contents))
	require.NoError(t, err)
	var output bytes.Buffer
	input, compressor, header := bufio.NewReader(decompressor), gzip.NewWriter(&output), new(backuppb.FileHeader)
	options := protodelim.UnmarshalOptions{MaxSize: -1}
	require.NoError(t, options.UnmarshalFrom(input, header))
	for _, err = protodelim.MarshalTo(compressor, header); err == nil; {
		page := new(backuppb.Page)
		if err = options.UnmarshalFrom(input, page); err != nil {
			break
		}
		for index, key := range page.Keys {
			if key[0] == historyBatchTable {
				page.Values[index] = edit(page.Values[index])
			}
		}
		_, err = protodelim.MarshalTo(compressor, page)
	}
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, errors.Join(compressor.Close(), os.WriteFile(path, output.Bytes(), 0o600)))
}

// Release 0.6.0 could store a history batch that exceeds the limits of a log entry and of a call. An unknown
// protobuf field gives a batch that size.
func TestLargeRecordIsRestoredRebuiltSplitAndBackedUp(t *testing.T) {
	const unknownFieldNumber = 1000
	f := startFixtureWithShards(t, 1)
	files := f.Connect(t)
	writeFiles(t, files, "/data", 3)
	require.NoError(t, errors.Join(files.Unlink(t.Context(), "/data/2"), files.Close()))
	f.collectGarbage()
	path, _ := f.createBackup()
	padding := make([]byte, rpc.MaxPayloadBytes+1<<20)
	rand.Read(padding)
	batchCount := 0
	editHistoryBatches(t, path, func(value []byte) []byte {
		batchCount++
		return protowire.AppendBytes(protowire.AppendTag(value, unknownFieldNumber, protowire.BytesType), padding)
	})
	require.Positive(t, batchCount)

	f.RequireCommand("backup", "verify", path)
	f.restoreIntoShards(path, 1)
	f.growShards(2)
	f.requireHealthy()
	for _, node := range f.ListNodes(localcluster.RoleMeta)[:2] {
		f.destroyNodes([]localcluster.Node{node})
		require.NoError(t, f.StartNode(node))
		f.requireHealthy()
	}
	path, _ = f.createBackup()
	editHistoryBatches(t, path, func(value []byte) []byte {
		require.True(t, bytes.HasSuffix(value, padding), "a batch of %d bytes has lost its padding", len(value))
		batchCount--
		return value
	})
	require.Negative(t, batchCount, "the new shard has no copy of a batch")
	f.requireFiles("/data", 2)
}
