package migration

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestRemovalOfLeftoversSparesARunningDownload(t *testing.T) {
	path := t.TempDir()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	to, name := localDirectory{file: file}, namespacepb.NewTaggedTemporaryName(fileTag)
	laterRun := &copier{startTime: time.Now().Add(time.Hour)}
	require.NoError(t, to.writeFile(name, 0, func(io.WriterAt) error {
		laterRun.removeLeftovers(t.Context(), to)
		return nil
	}))
	require.FileExists(t, filepath.Join(path, name))
	laterRun.removeLeftovers(t.Context(), to)
	require.NoFileExists(t, filepath.Join(path, name))
}
