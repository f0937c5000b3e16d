package gateway

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hirochachacha/go-smb2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	ingestConnectionCount, ingestRoundCount = 4, 3
	ingestFileBytes, ingestRequestBytes     = 32 << 20, 1 << 20
)

// BenchmarkIngest alternates between Samba on a mount and on a local directory. Run it with -benchtime 1x.
func BenchmarkIngest(b *testing.B) {
	cluster, gatewayPath, readerPath := startCluster(b)
	localPath := filepath.Join(cluster.Directory, "local")
	require.NoError(b, os.Mkdir(localPath, 0o755))
	require.NoError(b, os.Chmod(localPath, 0o777))
	targets := []struct {
		name, readerPath string
		server           *sambaServer
	}{
		{"local-default", localPath, startSamba(b, localPath, "read only = no")},
		{"mount-default", readerPath, startSamba(b, gatewayPath, "read only = no")},
		{"local-packaged", localPath, startSamba(b, localPath, getPackagedSettings(b))},
		{"mount-packaged", readerPath, startSamba(b, gatewayPath, getPackagedSettings(b))},
	}
	var seed byte // Every file has new content, so that no block is deduplicated.
	for range ingestRoundCount {
		for _, target := range targets {
			b.Run(target.name, func(b *testing.B) {
				b.SetBytes(ingestConnectionCount * ingestFileBytes)
				for range b.N {
					b.StopTimer()
					files, shares := make(map[string][]byte), make(map[string]*smb2.Share)
					for range ingestConnectionCount {
						seed++
						name := fmt.Sprint("file", seed)
						files[name], shares[name] = generateContent(seed, ingestFileBytes),
							target.server.connectShare(b)
					}
					b.StartTimer()
					var uploads errgroup.Group
					for name, content := range files {
						uploads.Go(func() error { return uploadFile(shares[name], name, content) })
					}
					require.NoError(b, uploads.Wait())
					b.StopTimer()
					requireContents(b, target.readerPath, files)
				}
			})
		}
	}
}

// uploadFile sends content in sequential, pipelined requests.
func uploadFile(share *smb2.Share, name string, content []byte) error {
	handle, err := share.Create(name)
	if err != nil {
		return err
	}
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
