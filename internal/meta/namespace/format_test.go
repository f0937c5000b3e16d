package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestEntriesCarryTheFormatThatTheShardHasLogged(t *testing.T) {
	cluster := namespacetest.NewClusterWithFormat(t, 1, 1, version.Format1)
	getEntryFormat := func() version.Format {
		command := new(shardpb.Command)
		_, err := cluster.Shards[0].Machine.EncodeCommand(command, 1)
		require.NoError(t, err)
		return version.Format(command.FormatVersion)
	}
	require.Equal(t, version.Format1, getEntryFormat())
	cluster.RaiseFormat()
	cluster.Shards[0].ChangeLeader()
	require.Equal(t, version.NewestFormat, getEntryFormat())
}

func TestEntryOfAnUnknownFormatStopsTheReplica(t *testing.T) {
	encoded, err := (&shardpb.Command{FormatVersion: uint32(version.NewestFormat + 1)}).MarshalVT()
	require.NoError(t, err)
	_, err = namespace.NewMachine(1).Apply(nil, 1, encoded)
	require.ErrorContains(t, err, "has format version")
}
