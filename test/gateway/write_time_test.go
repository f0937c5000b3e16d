package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMtimeThatIsSetAfterAnotherConnectionsWriteStays(t *testing.T) {
	const name, sambaUpdateDelay = "data", 2 * time.Second
	_, gatewayPath, readerPath := startCluster(t)
	server := startSamba(t, gatewayPath, getPackagedSettings(t))
	share, secondShare := server.connectShare(t), server.connectShare(t)
	require.NoError(t, share.WriteFile(name, nil, 0o644))
	handle, err := share.OpenFile(name, os.O_WRONLY, 0o644)
	require.NoError(t, err)
	defer handle.Close()
	_, err = handle.WriteAt([]byte("ACGT"), 0)
	require.NoError(t, err)
	require.NoError(t, secondShare.Chtimes(name, instrumentTime, instrumentTime))
	time.Sleep(sambaUpdateDelay + time.Second)
	info, err := os.Stat(filepath.Join(readerPath, name))
	require.NoError(t, err)
	require.Equal(t, instrumentTime, info.ModTime().UTC())
}
