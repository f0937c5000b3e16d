package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestImportAfterARecoveryReplacesAHigherAttempt(t *testing.T) {
	database, err := namespacetest.OpenMemoryDatabase()
	require.NoError(t, err)
	defer database.Close()
	batch := database.NewIndexedBatch()
	defer batch.Close()
	machine, index := namespace.NewMachine(2), uint64(0)
	require.NoError(t, machine.Load(batch))
	applyImport := func(request *shardpb.ImportRequest) error {
		step := &shardpb.SplitCommand{Step: &shardpb.SplitCommand_Import{Import: request}}
		encoded, err := (&shardpb.Command{
			FormatVersion: uint32(version.Format8), Action: &shardpb.Command_SplitShard{SplitShard: step},
		}).MarshalVT()
		require.NoError(t, err)
		index++
		result, err := machine.Apply(batch, index, encoded)
		require.NoError(t, err)
		return result.(*namespace.Result).Err
	}
	require.NoError(t, applyImport(&shardpb.ImportRequest{Attempt: 900}))
	require.NoError(t, applyImport(&shardpb.ImportRequest{Attempt: 5, RecoveryVersion: 1}))
	require.ErrorContains(t, applyImport(&shardpb.ImportRequest{Attempt: 900, Sequence: 1}), "has ended")
	require.NoError(t, applyImport(&shardpb.ImportRequest{Attempt: 5, RecoveryVersion: 1, Sequence: 1}))
}
