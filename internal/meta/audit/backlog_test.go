package audit

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestDeletionBeforeTheSettingsAreKnownIsRecorded(t *testing.T) {
	path, backlog := filepath.Join(t.TempDir(), "audit"), new(Backlog)
	for _, run := range []struct{ path, name string }{{"", "early.bam"}, {path, "late.bam"}} {
		log, err := Open(io.Discard, run.path)
		require.NoError(t, err)
		log.UseBacklog(backlog, run.path == "")
		log.RecordCall(rpc.FinishedCall{Caller: new(pki.CertificateInfo), Request: &namespacepb.MutateRequest{
			Operation: &namespacepb.MutateRequest_Remove{Remove: &namespacepb.Remove{Name: []byte(run.name)}},
		}})
		require.NoError(t, log.Close())
	}
	lines, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Regexp(t, `^\{.*"early.bam".*\}\n\{.*"late.bam".*\}\n$`, string(lines))
}
