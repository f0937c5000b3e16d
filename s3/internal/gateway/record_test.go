package gateway

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestRestoredObjectsKeepTheirRecords(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	metadata := map[string]string{"wrapped-key": "c2FtcGxl"}
	for _, key := range []string{"live/report", "live/rewritten"} {
		_, err := f.s3.PutObject(ctx, &s3.PutObjectInput{
			Bucket: bucketName, Key: &key, Body: strings.NewReader("a,b"), ContentType: new("text/x-report"),
			Metadata: metadata,
		})
		require.NoError(t, err)
	}
	f.requireSuccess(f.putObject("live/marker/", ""), f.writeFile("live/rewritten", "c,d"),
		f.writeFile("live/old", "data"),
		f.files.SetXattr(ctx, "live/old", recordXattr,
			[]byte(`{"inode":1,"version":1,"etag":"\"stored\"","headers":{"metadata":{"wrapped-key":"c2FtcGxl"}}}`)))
	live := f.directory + "/live"
	_, err := f.cluster.CreateSnapshot(ctx, live, "monday", client.SnapshotOptions{})
	require.NoError(t, err)
	_, snapshotErr := f.cluster.RestoreSnapshot(ctx, live, "monday", f.directory+"/snapshot")
	f.requireSuccess(snapshotErr, f.deleteObject("live/report"))
	_, err = f.cluster.Restore(ctx, live+"/report", client.RestoreOptions{})
	require.NoError(t, err)

	for _, directory := range []string{"live/", "snapshot/"} {
		require.Equal(t, computeETag("a,b"), f.requireObject(directory+"report", "a,b"))
		report := f.headObject(directory + "report")
		require.Equal(t, "text/x-report", *report.ContentType)
		require.Equal(t, metadata, report.Metadata)
		require.Contains(t, f.listKeys(directory, "", 1000), directory+"marker/")
		require.Empty(t, f.headObject(directory+"rewritten").Metadata)
		require.Regexp(t, `-1"$`, f.requireObject(directory+"rewritten", "c,d"))
		require.Equal(t, metadata, f.headObject(directory+"old").Metadata)
		require.Regexp(t, `-1"$`, f.requireObject(directory+"old", "data"))
		require.NoError(t, f.writeFile(directory+"old", "edit"))
		require.Empty(t, f.headObject(directory+"old").Metadata)
	}
}
