package gateway

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestCreateResponseHasTheSizeOfTheHandlesVersion(t *testing.T) {
	t.Parallel()
	const duration = 5 * time.Second
	_, gatewayPath, readerPath := startCluster(t)
	file := sharedFile{t, startSamba(t, gatewayPath, getPackagedSettings(t)), "file", filepath.Join(readerPath, "file")}
	file.saveRemotely(os.O_CREATE, "AAAA")
	var rewriter errgroup.Group
	var isFinished atomic.Bool
	rewriter.Go(func() (err error) {
		for size := 5; err == nil && !isFinished.Load(); size++ {
			err = os.WriteFile(file.remotePath, bytes.Repeat([]byte{byte(size)}, size), 0o666)
		}
		return err
	})
	defer func() {
		isFinished.Store(true)
		require.NoError(t, rewriter.Wait())
	}()
	share := file.server.connectShare(t)
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		for _, flags := range []int{os.O_RDONLY, os.O_RDWR} {
			handle, err := share.OpenFile(file.name, flags, 0o666)
			require.NoError(t, err)
			// The library does not export the response.
			reportedSize := reflect.ValueOf(handle).Elem().FieldByName("fileStat").Elem().FieldByName("EndOfFile").Int()
			require.EqualValues(t, reportedSize, len(readText(t, handle)), "open flags %#x", flags)
			require.NoError(t, handle.Close())
		}
	}
}
