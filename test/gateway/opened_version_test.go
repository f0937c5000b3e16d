package gateway

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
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

func TestReadersOnTheGatewayGetWholeVersions(t *testing.T) {
	t.Parallel()
	_, gatewayPath, readerPath := startCluster(t)
	openPath := func(t *testing.T, directory string, flags int) *os.File {
		file, err := os.OpenFile(filepath.Join(directory, filepath.Base(t.Name())), flags, 0o666)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		return file
	}
	t.Run("LockedSaveMerges", func(t *testing.T) {
		lockRange := func(file *os.File, offset, length int64) {
			lock := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: length}
			require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock))
		}
		saveText := func(file *os.File, text string, offset int64) {
			_, err := file.WriteAt([]byte(text), offset)
			require.NoError(t, errors.Join(err, file.Sync()))
		}
		remote := openPath(t, readerPath, os.O_RDWR|os.O_CREATE)
		require.NoError(t, os.WriteFile(remote.Name(), []byte("AAAAAAAA0"), 0o666))
		reader, writer := openPath(t, gatewayPath, os.O_RDONLY), openPath(t, gatewayPath, os.O_RDWR)
		lockRange(writer, 8, 1)
		lockRange(remote, 0, 8)
		saveText(remote, "BBBBBBBB", 0)
		saveText(writer, "1", 8)
		for file, expected := range map[*os.File]string{
			reader: "AAAAAAAA0", writer: "BBBBBBBB1", openPath(t, gatewayPath, os.O_RDONLY): "BBBBBBBB1",
		} {
			actual, err := io.ReadAll(file)
			require.NoError(t, err)
			require.Equal(t, expected, string(actual))
		}
	})
	// On another kind of mount, a file with this name is read through the page cache.
	t.Run("Truncated-wal", func(t *testing.T) {
		writer, reader := openPath(t, gatewayPath, os.O_RDWR|os.O_CREATE), openPath(t, gatewayPath, os.O_RDWR)
		truncater, content := openPath(t, gatewayPath, os.O_WRONLY), bytes.Repeat([]byte("x"), 13_000)
		deadline := time.Now().Add(4 * time.Second)
		var editor errgroup.Group
		editor.Go(func() (err error) {
			for err == nil && time.Now().Before(deadline) {
				_, err = writer.WriteAt(content, 0)
				err = errors.Join(err, truncater.Truncate(100))
			}
			return err
		})
		defer func() { require.NoError(t, editor.Wait()) }()
		for buffer := make([]byte, len(content)-100); time.Now().Before(deadline); {
			count, err := unix.Pread(int(reader.Fd()), buffer, 0)
			require.NoError(t, err)
			require.True(t, bytes.HasPrefix(content, buffer[:count]), "a read of %d bytes has zeros", count)
		}
	})
}
