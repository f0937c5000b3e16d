package operations

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/tools/backupfile"
)

// interruptedOutput calls itself at the first write, when the backup's blocks are held, and fails.
type interruptedOutput func()

func (interrupt interruptedOutput) Write([]byte) (int, error) {
	interrupt()
	return 0, errors.New("interrupted")
}

func (interruptedOutput) Sync() error { return nil }

func (interruptedOutput) Reset() error { return nil }

func TestClusterReleasesTheBackupOfAKilledCommand(t *testing.T) {
	f := startSmallFixture(t)
	writeFiles(t, f.Connect(t), "/data", 1)
	_, completeID := f.createBackup()
	listBackups := func() []backupfile.Summary {
		return decodeOutput[[]backupfile.Summary](t, f.RequireCommand("backup", "list", "--json"))
	}
	file, endpoint := f.NewAdminEndpoint(t)
	control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := backupfile.Create(ctx, control, interruptedOutput(func() {
		require.Len(t, listBackups(), 2)
		endpoint.Pool.Close() // Like a killed process, the client makes no further call.
		cancel()
	}))
	require.ErrorContains(t, err, "interrupted")
	f.waitUntil("the abandoned backup is released", func() bool { return len(listBackups()) < 2 })
	remaining := listBackups()
	require.Len(t, remaining, 1)
	require.Equal(t, completeID, remaining[0].ID)
	require.False(t, remaining[0].IsPartial)
}
