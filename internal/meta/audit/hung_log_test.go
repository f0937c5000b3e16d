package audit

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestHungAuditLogBlocksNoCall(t *testing.T) {
	const recordCount = 10_000
	path := filepath.Join(t.TempDir(), "audit")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer pipe.Close()
	log, err := Open(io.Discard, path)
	require.NoError(t, err)
	defer log.Close()
	recorded := make(chan struct{})
	go func() {
		defer close(recorded)
		for range recordCount {
			log.RecordCall(rpc.FinishedCall{Caller: new(pki.CertificateInfo), Request: &namespacepb.MutateRequest{
				Operation: &namespacepb.MutateRequest_Remove{Remove: &namespacepb.Remove{Name: []byte("file")}},
			}})
		}
	}()
	select {
	case <-recorded:
	case <-time.After(time.Minute):
		require.FailNow(t, "RecordCall blocks")
	}
	lines := bufio.NewScanner(pipe)
	for range recordCount {
		require.True(t, lines.Scan())
		require.Contains(t, lines.Text(), `"operation":"delete"`)
	}
}
