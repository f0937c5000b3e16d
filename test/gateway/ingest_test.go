package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	ingestTotalBytes, ingestRequestBytes = 256 << 20, 1 << 20
	// labelIntervalBytes is the distance between two copies of a file's number in its content.
	labelIntervalBytes = 4096
)

// ingestFile is an *os.File or an *smb2.File.
type ingestFile interface {
	io.WriterAt
	io.Closer
}

// ingestTarget is one way to write files that then appear in readerPath.
type ingestTarget struct {
	name, readerPath string
	createFile       func(b *testing.B, name string) (ingestFile, error)
}

// BenchmarkIngest compares Samba on a mount with Samba on a local directory, and with the mount alone.
// Run it with -benchtime 1x.
func BenchmarkIngest(b *testing.B) {
	cluster, gatewayPath, readerPath := startCluster(b)
	localPath := filepath.Join(cluster.Directory, "local")
	require.NoError(b, os.Mkdir(localPath, 0o755))
	require.NoError(b, os.Chmod(localPath, 0o777))
	exportDirectory := func(sharePath, settings string) func(*testing.B, string) (ingestFile, error) {
		server := startSamba(b, sharePath, settings)
		return func(b *testing.B, name string) (ingestFile, error) { return server.connectShare(b).Create(name) }
	}
	targets := []ingestTarget{
		{"local-default", localPath, exportDirectory(localPath, "read only = no")},
		{"mount-default", readerPath, exportDirectory(gatewayPath, "read only = no")},
		{"local-packaged", localPath, exportDirectory(localPath, getPackagedSettings(b))},
		{"mount-packaged", readerPath, exportDirectory(gatewayPath, getPackagedSettings(b))},
		{"mount-without-samba", readerPath, func(_ *testing.B, name string) (ingestFile, error) {
			return os.Create(filepath.Join(gatewayPath, name))
		}},
	}
	content := &ingestContent{bytes: generateContent(1, ingestTotalBytes)}
	for _, fileCount := range []int{1, 4, 16} {
		for _, target := range targets {
			b.Run(fmt.Sprintf("files=%d/%s", fileCount, target.name), func(b *testing.B) {
				b.SetBytes(ingestTotalBytes)
				b.StopTimer()
				for range b.N {
					measureIngest(b, target, content.splitIntoFiles(fileCount))
				}
			})
		}
	}
}

// ingestContent supplies files that share no block with earlier ones, so that none is deduplicated.
type ingestContent struct {
	bytes          []byte
	lastFileNumber uint64
}

// splitIntoFiles maps new names to contents, which are valid until the next call.
func (c *ingestContent) splitIntoFiles(fileCount int) map[string][]byte {
	files, fileBytes := make(map[string][]byte), len(c.bytes)/fileCount
	for index := range fileCount {
		c.lastFileNumber++
		content := c.bytes[index*fileBytes:][:fileBytes]
		for offset := 0; offset < fileBytes; offset += labelIntervalBytes {
			binary.BigEndian.PutUint64(content[offset:], c.lastFileNumber)
		}
		files[fmt.Sprint("file", c.lastFileNumber)] = content
	}
	return files
}

// measureIngest times the concurrent upload of files, each on its own connection, and then verifies them.
func measureIngest(b *testing.B, target ingestTarget, files map[string][]byte) {
	handles := make(map[string]ingestFile)
	for name := range files {
		handle, err := target.createFile(b, name)
		require.NoError(b, err)
		handles[name] = handle
	}
	b.StartTimer()
	var uploads errgroup.Group
	for name, content := range files {
		uploads.Go(func() error { return uploadFile(handles[name], content) })
	}
	require.NoError(b, uploads.Wait())
	b.StopTimer()
	requireContents(b, target.readerPath, files)
	// The writeback of a local file would slow the next target.
	for name := range files {
		require.NoError(b, os.Remove(filepath.Join(target.readerPath, name)))
	}
}

// uploadFile sends content in sequential, pipelined requests, and closes handle.
func uploadFile(handle ingestFile, content []byte) error {
	var requests errgroup.Group
	requests.SetLimit(pipelineDepth)
	for offset := 0; offset < len(content); offset += ingestRequestBytes {
		requests.Go(func() error {
			_, err := handle.WriteAt(content[offset:offset+ingestRequestBytes], int64(offset))
			return err
		})
	}
	return errors.Join(requests.Wait(), handle.Close())
}
