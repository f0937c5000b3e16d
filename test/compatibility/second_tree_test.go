package compatibility

import (
	"fmt"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// The second tree has renames across shards and a long append. Like the first, it
// must not change once a release has written it.
const (
	secondTreeSuffix = "-2"
	// Each extent of the long append is one byte of appendedBlock, in rotation.
	appendedBlock       = "ACGTN"
	appendedExtentCount = 16_384 + 100
)

var fixturesWithoutSecondTree = []string{"0.1.0", "0.2.0"}

func writeSecondTree(t *testing.T, cluster *testcluster.Cluster, root string) {
	ctx, writer := t.Context(), cluster.Connect(t)
	source, destination := root+"/source", root+"/destination"
	require.NoError(t, writer.MkdirAll(ctx, source+"/directory", 0o755))
	for index := 0; ; index++ {
		require.Less(t, index, 1000, "directories near the root must spread over shards")
		candidate := fmt.Sprint(destination, index)
		require.NoError(t, writer.Mkdir(ctx, candidate, 0o755))
		if getShard(t, writer, candidate) != getShard(t, writer, source) {
			require.NoError(t, writer.Rename(ctx, candidate, destination))
			break
		}
	}
	for _, name := range []string{
		"source/moved", "source/replaced", "source/exchanged", "source/directory/file",
		"destination/replaced", "destination/exchanged",
	} {
		require.NoError(t, writer.WriteFile(ctx, root+"/"+name, []byte(name), 0o644))
	}
	require.NoError(t, writer.WriteFile(ctx, root+"/log", []byte("first,"), 0o644))
	info, err := writer.Stat(ctx, root+"/log")
	require.NoError(t, err)
	commitLongAppend(t, cluster, info.Sys().(*client.Attributes).Inode)

	require.NoError(t, writer.Exchange(ctx, source+"/exchanged", destination+"/exchanged"))
	for _, name := range []string{"/directory", "/replaced", "/moved"} {
		require.NoError(t, writer.Rename(ctx, source+name, destination+name))
	}
	require.NoError(t, writer.Close())
}

func getShard(t *testing.T, cluster *client.Client, path string) uint32 {
	layout, err := cluster.Inspect(t.Context(), path)
	require.NoError(t, err)
	return layout.Shard
}

// commitLongAppend sends the commits of an append that needs a draft. Through a
// File, that many extents would take 64 GiB.
func commitLongAppend(t *testing.T, cluster *testcluster.Cluster, inode uint64) {
	ctx := t.Context()
	file, endpoint := cluster.NewAdminEndpoint(t)
	core, err := fsclient.New(ctx, fsclient.NewOptions(file, endpoint))
	require.NoError(t, err)
	defer core.Close()

	pin, hash := core.Session.Pin(), block.Sum([]byte(appendedBlock))
	defer pin.Release()
	require.NoError(t, core.Blocks.Put(ctx, hash, []byte(appendedBlock), pin.GetEpoch()))
	extents := make([]*namespacepb.Extent, appendedExtentCount)
	for index := range extents {
		extents[index] = &namespacepb.Extent{
			Offset: uint64(index), Length: 1, Stamp: uint64(pin.GetEpoch()),
			Hash: hash[:], BlockLength: uint32(len(appendedBlock)), BlockOffset: uint32(index % len(appendedBlock)),
		}
	}
	sendCommit := func(commit *namespacepb.Commit) uint64 {
		commit.Inode, commit.Size = inode, appendedExtentCount
		response, err := core.Meta.Mutate(ctx, &namespacepb.MutateRequest{
			Operation: &namespacepb.MutateRequest_Commit{Commit: commit},
		})
		require.NoError(t, err)
		return response.GetState().GetVersion().GetNumber()
	}
	draft := sendCommit(&namespacepb.Commit{Draft: true, Extents: extents[:namespacepb.MaxCommitExtents]})
	sendCommit(&namespacepb.Commit{
		Mode: namespacepb.CommitMode_COMMIT_MODE_APPEND, AppendedDraft: draft,
		Extents: extents[namespacepb.MaxCommitExtents:],
	})
}

func verifySecondTree(t *testing.T, cluster *client.Client, root string) {
	ctx := t.Context()
	require.NotEqual(t, getShard(t, cluster, root+"/source"), getShard(t, cluster, root+"/destination"))
	for _, name := range []string{"moved", "replaced", "directory/file"} {
		requireFileContents(t, cluster, root+"/destination/"+name, []byte("source/"+name))
		_, err := cluster.Stat(ctx, root+"/source/"+name)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	requireFileContents(t, cluster, root+"/destination/exchanged", []byte("source/exchanged"))
	requireFileContents(t, cluster, root+"/source/exchanged", []byte("destination/exchanged"))
	_, err := cluster.Restore(ctx, root+"/destination/replaced", client.RestoreOptions{})
	require.NoError(t, err)
	requireFileContents(t, cluster, root+"/destination/replaced", []byte("destination/replaced"))

	// A further append edits the joined block list.
	log, err := cluster.OpenFile(ctx, root+"/log", os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = log.Write([]byte(",last"))
	require.NoError(t, err)
	require.NoError(t, log.Close())
	expected := []byte("first,")
	for index := range appendedExtentCount {
		expected = append(expected, appendedBlock[index%len(appendedBlock)])
	}
	requireFileContents(t, cluster, root+"/log", append(expected, ",last"...))
}
