package gateway

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hirochachacha/go-smb2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// checkPipelinedWrites reads each write on another mount as soon as it is acknowledged, while later
// writes of the same handle and of a second one are in flight.
func checkPipelinedWrites(t *testing.T, file sharedFile) {
	const writeCount, writeBytes = 600, 16 << 10
	handles := []*smb2.File{file.openHandle(os.O_WRONLY), file.openHandle(os.O_WRONLY)}
	var requests errgroup.Group
	requests.SetLimit(4 * pipelineDepth)
	for index := range writeCount {
		// The second handle takes part in the second half.
		handle := handles[index%2*(2*index/writeCount)]
		requests.Go(func() error {
			expected, offset := generateContent(byte(index), writeBytes), int64(index*writeBytes)
			if _, err := handle.WriteAt(expected, offset); err != nil {
				return err
			}
			return verifyRange(file.remotePath, expected, offset)
		})
	}
	require.NoError(t, requests.Wait())
}

func verifyRange(path string, expected []byte, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, offset); err != nil {
		return fmt.Errorf("read the acknowledged write at offset %d: %w", offset, err)
	}
	if !bytes.Equal(expected, actual) {
		return fmt.Errorf("%s lacks the acknowledged write at offset %d", filepath.Base(path), offset)
	}
	return nil
}
