package gateway

import (
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestDownloadHoldsItsPermitUntilItsBodyEnds(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	const size = 1 << 40 // No socket buffer holds it.
	f.requireSuccess(f.putObject("small", "data"), f.writeFile("large", ""), f.files.Truncate(ctx, "large", size))
	permits := f.server.backend.downloadPermits
	require.True(t, permits.TryAcquire(maxRequestCount-1))
	f.requireGetCode("NoSuchKey", "absent")
	stalled, err := f.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: bucketName, Key: new("large")})
	require.NoError(t, err)
	f.requireGetCode("SlowDown", "small")
	require.Equal(t, int64(4), *f.headObject("small").ContentLength)
	f.requireSuccess(stalled.Body.Close(), permits.Acquire(ctx, 1))
	permits.Release(1)
	f.requireObject("small", "data")
}

func TestFirstPartIsTheWholeObject(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.putObject("file", "data"))
	part, err := f.s3.GetObject(t.Context(),
		&s3.GetObjectInput{Bucket: bucketName, Key: new("file"), PartNumber: new(int32(1))})
	require.NoError(t, err)
	defer part.Body.Close()
	data, err := io.ReadAll(part.Body)
	require.NoError(t, err)
	require.Equal(t, []any{"data", "bytes 0-3/4", int32(1)}, []any{string(data), *part.ContentRange, *part.PartsCount})
}
