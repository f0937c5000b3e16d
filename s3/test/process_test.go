package test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// uploadParts returns the request that completes a new upload, and the object's contents.
func (f *fixture) uploadParts(key string, partCount int) (*s3.CompleteMultipartUploadInput, []byte) {
	const partBytes = 5<<20 + 1000
	ctx, bucket, contents := f.t.Context(), &f.access.Bucket, make([]byte, partCount*partBytes)
	rand.Read(contents)
	created, err := f.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
	require.NoError(f.t, err)
	listed := new(types.CompletedMultipartUpload)
	for index := range partCount {
		number := new(int32(index + 1))
		part, err := f.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: &key, UploadId: created.UploadId, PartNumber: number,
			Body: bytes.NewReader(contents[index*partBytes:][:partBytes]),
		})
		require.NoError(f.t, err)
		listed.Parts = append(listed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	return &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: &key, UploadId: created.UploadId, MultipartUpload: listed,
	}, contents
}

func (f *fixture) requireFile(key string, expected []byte) {
	contents, err := os.ReadFile(filepath.Join(f.bucketPath, key))
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, contents), "%s has %d other bytes", key, len(contents))
}

// countStorageBytes returns what the storage nodes have read and written with system calls.
func (f *fixture) countStorageBytes() (total int64) {
	for _, node := range f.ListNodes(localcluster.RoleStorage) {
		pid, err := f.GetPID(node)
		require.NoError(f.t, err)
		counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
		require.NoError(f.t, err)
		var readBytes, writtenBytes int64
		_, err = fmt.Sscanf(string(counters), "rchar: %d\nwchar: %d", &readBytes, &writtenBytes)
		require.NoError(f.t, err)
		total += readBytes + writtenBytes
	}
	return total
}

func TestCompletionMovesNoDataAndSurvivesGarbageCollection(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	input, contents := f.uploadParts("large", 8)
	f.RequireCommand("gc", "run", "--retention", "0s") // The stamps of the parts are now below the horizon.
	before := f.countStorageBytes()
	require.Greater(t, before, 3*int64(len(contents)))
	_, err := f.s3.CompleteMultipartUpload(t.Context(), input)
	require.NoError(t, err)
	require.Less(t, f.countStorageBytes()-before, int64(len(contents)), "a stamp reads three times the object")
	f.RequireCommand("gc", "run", "--retention", "0s")
	f.RequireCommand("fsck")
	f.requireFile("large", contents)
}

func TestKilledGatewayLeavesAWholeObjectOrNone(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for round := range 8 {
		key := fmt.Sprint("directory/", round)
		input, contents := f.uploadParts(key, 2)
		result := make(chan error)
		go func() {
			_, err := f.s3.CompleteMultipartUpload(t.Context(), input)
			result <- err
		}()
		time.Sleep(time.Millisecond << round) // The delays select different steps of the completion.
		require.NoError(t, f.KillNodes([]localcluster.Node{f.gateway}))
		completionErr := <-result
		_, statErr := os.Stat(filepath.Join(f.bucketPath, key))
		if completionErr == nil || !errors.Is(statErr, fs.ErrNotExist) {
			f.requireFile(key, contents)
		}
		f.StartStoppedNodes()
		f.s3 = newClient(f.access.Endpoint, f.access.AccessKey, f.access.SecretKey)
		_, err := f.s3.CompleteMultipartUpload(t.Context(), input)
		require.NoError(t, err)
		f.requireFile(key, contents)
	}
	listed, err := f.s3.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &f.access.Bucket})
	require.NoError(t, err)
	require.Len(t, listed.Contents, 8)
}

func TestSignalReloadsKeysUnlessTheyAreInvalid(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	reload := func(uid int, expectedLog string) {
		keys := fmt.Sprintf("[[key]]\naccess_key = 'new'\nsecret_key = '0123456789abcdef'\nuid = %d\ngid = 7\n", uid)
		require.NoError(t, os.WriteFile(f.Directory+"/config/s3-keys.toml", []byte(keys), 0o600))
		require.NoError(t, f.SignalNode(f.gateway, syscall.SIGHUP))
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			log, _ := os.ReadFile(f.GetLogPath(f.gateway))
			require.Contains(c, string(log), expectedLog)
		}, time.Minute, 10*time.Millisecond)
	}
	checkAccess := func(client *s3.Client) error {
		_, err := client.ListBuckets(t.Context(), &s3.ListBucketsInput{})
		return err
	}
	added := newClient(f.access.Endpoint, "new", "0123456789abcdef")
	reload(0, "expected a user other than root")
	require.NoError(t, checkAccess(f.s3))
	require.ErrorContains(t, checkAccess(added), "InvalidAccessKeyId")
	reload(7, "reloaded")
	require.ErrorContains(t, checkAccess(f.s3), "InvalidAccessKeyId")
	require.NoError(t, checkAccess(added))
	require.Contains(
		t,
		testcluster.ScrapeMetrics(t, f.gateway),
		`vulcan_s3_requests_total{method="GET",status="403"} 2`,
	)
}

func TestPackagesHaveTheGatewayAndItsUnit(t *testing.T) {
	t.Parallel()
	runScript(t.Context(), t, "../..", append(os.Environ(), "EXECUTABLE="+executable, "OUTPUT="+t.TempDir()), `
		packaging/build-packages "$EXECUTABLE" "$OUTPUT" deb rpm
		dpkg-deb --extract "$OUTPUT"/vulcan-s3_*.deb "$OUTPUT/deb"
		rpm --install --nodeps --root "$OUTPUT/rpm" --dbpath /database "$OUTPUT"/vulcan-s3-*.rpm
		diff --recursive --exclude database "$OUTPUT/deb" "$OUTPUT/rpm"
		cmp s3/packaging/vulcan-s3.service "$OUTPUT/deb/usr/lib/systemd/system/vulcan-s3.service"
		"$OUTPUT/deb/usr/bin/vulcan-s3" --version`)
}
