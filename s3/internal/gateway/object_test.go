package gateway

import (
	"bufio"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func computeETag(contents string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(contents))) }

// Like boto3, this client sends the whole body before it reads the response.
func TestRefusedUploadIsReadToItsEnd(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.cluster.SetQuota(t.Context(), f.directory, client.QuotaAmount{Bytes: 1 << 20}))
	presigned, err := s3.NewPresignClient(f.s3).PresignPutObject(t.Context(),
		&s3.PutObjectInput{Bucket: bucketName, Key: new("large")})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presigned.URL,
		strings.NewReader(strings.Repeat("x", 128<<20)))
	require.NoError(t, err)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", request.Host)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "QuotaExceeded")
}

func TestObjectsAreFiles(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	contents := newRandomText(9 << 20)
	_, err := f.s3.PutObject(ctx, &s3.PutObjectInput{
		Bucket: bucketName, Key: new("a/b c+ü"), Body: strings.NewReader(contents),
		ContentType: new("text/x-sam"), Metadata: map[string]string{"run": "42"},
	})
	require.NoError(t, err)
	require.Equal(t, computeETag(contents), f.requireObject("a/b c+ü", contents))
	saved, err := f.files.ReadFile(ctx, "a/b c+ü")
	require.NoError(t, err)
	require.Equal(t, computeETag(contents), computeETag(string(saved)))

	_, err = f.s3.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: bucketName, Key: new("copy"), CopySource: new("runs/" + url.QueryEscape("a/b c+ü")),
	})
	require.NoError(t, err)
	part, err := f.s3.GetObject(
		ctx,
		&s3.GetObjectInput{Bucket: bucketName, Key: new("copy"), Range: new("bytes=4194300-4194309")},
	)
	require.NoError(t, err)
	data, err := io.ReadAll(part.Body)
	require.NoError(t, err)
	require.Equal(t, contents[4194300:4194310], string(data))
	require.Equal(t, []string{computeETag(contents), "text/x-sam", "42"},
		[]string{*part.ETag, *part.ContentType, part.Metadata["run"]})
	_, err = f.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucketName, Key: new("copy"), IfNoneMatch: part.ETag})
	f.requireCode("NotModified", err)

	f.requireGetCode("NoSuchKey", "renamed")
	require.NoError(t, f.files.Rename(ctx, "copy", "renamed"))
	f.requireGetCode("NoSuchKey", "copy")
	require.Equal(t, computeETag(contents), f.requireObject("renamed", contents))
}

func TestRewriteWithTheSameSizeAndTimeChangesTheETag(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	require.NoError(t, f.putObject("file", "put 0"))
	modificationTime := f.statPath("file").ModTime()
	etags := []string{f.requireObject("file", "put 0")}
	for _, contents := range []string{"put 1", "put 2"} {
		f.requireSuccess(f.writeFile("file", contents), f.files.Chtimes(ctx, "file", time.Time{}, modificationTime))
		etag := f.requireObject("file", contents)
		require.NotContains(t, etags, etag)
		require.Regexp(t, `^"[0-9a-f]{32}-1"$`, etag)
		listed, err := f.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucketName})
		require.NoError(t, err)
		require.Equal(t, etag, *listed.Contents[0].ETag)
		etags = append(etags, etag)
	}

	// rsync -X copies the attribute to another file, which has the same version number.
	f.requireSuccess(f.putObject("source", "first"), f.writeFile("other", "other"))
	stored, err := f.files.GetXattr(ctx, "source", recordXattr)
	f.requireSuccess(err, f.files.SetXattr(ctx, "other", recordXattr, stored))
	require.NotEqual(t, computeETag("first"), f.requireObject("other", "other"))
}

func TestGetDuringReplacementsReturnsOneVersion(t *testing.T) {
	f := newFixture(t)
	other := f.addGateway(f.newSettings())
	require.NoError(t, f.putObject("file", "first"))
	var writers sync.WaitGroup
	writers.Go(func() {
		for index := range 30 {
			assert.NoError(t, other.putObject("file", strings.Repeat(fmt.Sprint("put", index), 20000)))
		}
	})
	writers.Go(func() {
		for index := range 30 {
			assert.NoError(t, f.writeFile("file", strings.Repeat(fmt.Sprint("write", index), 20000)))
		}
	})
	defer writers.Wait()
	contentsByETag := make(map[string]string)
	for range 100 {
		contents, etag, err := f.getObject("file")
		require.NoError(t, err)
		if !strings.HasPrefix(contents, "write") {
			require.Equal(t, computeETag(contents), etag)
		}
		if earlier, isKnown := contentsByETag[etag]; isKnown {
			require.True(t, earlier == contents, "%.10s and %.10s have the ETag %s", earlier, contents, etag)
		}
		contentsByETag[etag] = contents
	}
}

func TestWrongChecksumChangesNothing(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	require.NoError(t, f.putObject("file", "previous"))
	// The end of this body coincides with the end of a buffer.
	contents := newRandomText(2 * transferBufferBytes)
	encodeZeros := func(length int) *string { return new(base64.StdEncoding.EncodeToString(make([]byte, length))) }
	for _, input := range []s3.PutObjectInput{
		{ContentMD5: encodeZeros(16)}, {ChecksumCRC32: encodeZeros(4)}, {ChecksumCRC32C: encodeZeros(4)},
		{ChecksumCRC64NVME: encodeZeros(8)}, {ChecksumSHA1: encodeZeros(20)}, {ChecksumSHA256: encodeZeros(32)},
	} {
		for _, key := range []string{"file", "new/file"} {
			input.Bucket, input.Key, input.Body = bucketName, &key, strings.NewReader(contents)
			_, err := f.s3.PutObject(ctx, &input)
			f.requireCode("BadDigest", err)
		}
	}
	f.requireObject("file", "previous")
	require.Equal(t, []string{"file"}, f.listPaths())
}

func TestInterruptedPutChangesNothing(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.putObject("file", "previous"))
	data := strings.Repeat("x", 100000)
	for _, key := range []string{"file", "new/file"} {
		signed, err := s3.NewPresignClient(f.s3).
			PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: bucketName, Key: &key})
		require.NoError(t, err)
		target, err := url.Parse(signed.URL)
		require.NoError(t, err)
		for _, rest := range []string{
			"Content-Length: 200000\r\n\r\n" + data,
			"Transfer-Encoding: chunked\r\n\r\n186a0\r\n" + data + "\r\n",
			"Transfer-Encoding: chunked\r\n\r\n186a0\r\n" + data,
			"Transfer-Encoding: chunked\r\n\r\n30d40\r\n" + data,
		} {
			connection, err := net.Dial("tcp", target.Host)
			require.NoError(t, err)
			_, err = fmt.Fprintf(
				connection,
				"PUT %s HTTP/1.1\r\nHost: %s\r\n%s",
				target.RequestURI(),
				target.Host,
				rest,
			)
			f.requireSuccess(err, connection.(*net.TCPConn).CloseWrite())
			response, _ := io.ReadAll(connection)
			connection.Close()
			require.Regexp(t, `^HTTP/1.1 (400|411) `, string(response), "%.40q", rest)
		}
	}
	f.requireObject("file", "previous")
	require.Equal(t, []string{"file"}, f.listPaths())
}

func TestOneExclusivePutWins(t *testing.T) {
	f := newFixture(t)
	gateways, codes := []*fixture{f, f.addGateway(f.newSettings())}, make([]string, 8)
	_ = runInParallel(len(codes), func(index int) error {
		_, err := gateways[index%2].s3.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: bucketName, Key: new("a/lock"), IfNoneMatch: new("*"), Body: strings.NewReader(fmt.Sprint(index)),
		})
		codes[index] = getErrorCode(err)
		return nil
	})
	winner := slices.Index(codes, "<nil>")
	f.requireObject("a/lock", fmt.Sprint(winner))
	require.Equal(t, slices.Repeat([]string{"PreconditionFailed"}, 7), slices.Delete(codes, winner, winner+1))
	require.Equal(t, []string{"a", "a/lock"}, f.listPaths())
}

func TestDirectoriesAsKeys(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putObject("explicit/", ""), f.putObject("explicit/implicit/file", ""), f.putObject("file", ""),
		f.files.Mkdir(t.Context(), "mounted", 0o777), f.putObject("mounted/a/b/file", ""))
	f.requireObject("explicit/", "")
	for _, key := range []string{"explicit", "explicit/implicit/", "file/", "file/below"} {
		f.requireGetCode("NoSuchKey", key)
	}
	f.requireCode("ExistingObjectIsDirectory", f.putObject("explicit", ""))
	f.requireCode("ObjectParentIsFile", f.putObject("file/below", ""))
	f.requireCode("ObjectParentIsFile", f.putObject("file/", ""))
	f.requireCode("DirectoryObjectContainsData", f.putObject("new/", "data"))

	f.requireSuccess(f.deleteObject("explicit/implicit/file"), f.deleteObject("mounted/a/b/file"),
		f.deleteObject("file/"), f.deleteObject("explicit"), f.deleteObject("absent"))
	require.Equal(t, []string{"explicit", "file", "mounted"}, f.listPaths())

	f.requireSuccess(f.putObject("explicit/file", ""), f.deleteObject("explicit/"))
	require.Equal(t, []string{"explicit/file", "file"}, f.listKeys("", "", 1000))
	deleted, err := f.s3.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucketName, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("explicit/file")}, {Key: new("file")}, {Key: new("mounted/")}},
	}})
	require.NoError(t, err)
	require.Len(t, deleted.Deleted, 3)
	require.Empty(t, f.listPaths())
}

func TestDeleteKeepsADirectoryWithSettings(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	names := []string{"mode", "owner", "quota", "schedule", "shared", "snapshot"}
	for _, name := range append(names, "unchanged") {
		f.requireSuccess(f.putObject(name+"/file", ""))
	}
	_, err := f.cluster.CreateSnapshot(ctx, f.directory+"/snapshot", "first", client.SnapshotOptions{})
	schedule := client.SnapshotSchedule{Interval: time.Hour, RetainedCount: 1}
	f.requireSuccess(err, f.files.Chmod(ctx, "mode", 0o700), f.files.Chown(ctx, "owner", -1, sharedGID),
		f.cluster.SetQuota(ctx, f.directory+"/quota", client.QuotaAmount{Files: 100}),
		f.cluster.SetSnapshotSchedule(ctx, f.directory+"/schedule", schedule),
		f.files.SetXattr(ctx, "shared", "user.vulcan.shared", []byte("1")))
	for _, name := range append(names, "unchanged") {
		f.requireSuccess(f.deleteObject(name + "/file"))
	}
	require.Equal(t, names, f.listPaths())
}

func TestPutSucceedsWhileTheLastKeyOfItsDirectoryIsDeleted(t *testing.T) {
	f := newFixture(t)
	gateways := []*fixture{f, f.addGateway(f.newSettings())}
	require.NoError(t, runInParallel(4, func(index int) error {
		gateway, key := gateways[index%2], fmt.Sprint("a/b/", index)
		if index == 0 {
			key = "a/b/"
		}
		for range 25 {
			err := gateway.putObject(key, "")
			if err == nil && index > 0 {
				_, _, err = gateway.getObject(key)
			}
			if err := cmp.Or(err, gateway.deleteObject(key)); err != nil {
				return err
			}
		}
		return nil
	}))
	require.Empty(t, f.listKeys("", "", 1000))
}
