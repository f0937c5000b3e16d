package test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestGatewayWithAWrongClockExpiresNoUpload(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	_, err := f.s3.CreateMultipartUpload(t.Context(),
		&s3.CreateMultipartUploadInput{Bucket: &f.access.Bucket, Key: new("file")})
	require.NoError(t, err)
	// Expiry visits the users in order, and removes this last one's empty directory.
	lastUserPath := f.bucketPath + "/.vulcan-s3/999999999"
	require.NoError(t, os.Mkdir(lastUserPath, 0o700))
	require.NoError(t, f.KillNodes([]localcluster.Node{f.gateway}))
	f.SetClockOffset(f.gateway, 8*24*time.Hour)
	f.StartStoppedNodes()
	require.Eventually(t, func() bool {
		_, err := os.Stat(lastUserPath)
		return errors.Is(err, fs.ErrNotExist)
	}, time.Minute, 10*time.Millisecond)
	openUploads, err := filepath.Glob(f.bucketPath + "/.vulcan-s3/*/*/parts")
	require.NoError(t, err)
	require.Len(t, openUploads, 1)
}
