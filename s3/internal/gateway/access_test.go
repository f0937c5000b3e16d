package gateway

import (
	"bytes"
	"io/fs"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

func TestOnlyKnownKeysAreServed(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putObject("file", "data"), f.files.Chmod(t.Context(), ".", 0o777))
	f.requireCode("InvalidAccessKeyId", f.actAs(config.S3Key{AccessKey: "root", SecretKey: "x"}).putObject("new", ""))
	f.requireCode(
		"SignatureDoesNotMatch",
		f.actAs(config.S3Key{AccessKey: "alice", SecretKey: "x"}).putObject("new", ""),
	)
	for _, line := range []string{"GET /", "GET /runs", "GET /runs/file", "PUT /runs/new", "DELETE /runs/file"} {
		method, path, _ := strings.Cut(line, " ")
		require.Equal(t, http.StatusForbidden, f.sendUnsigned(method, f.endpoint+path), line)
	}
	require.Equal(t, http.StatusOK, f.sendUnsigned("GET", f.endpoint+config.S3HealthPath))
	require.Equal(t, []string{"file"}, f.listPaths())

	settings := f.newSettings()
	delete(settings.Keys, alice.AccessKey)
	require.NoError(t, f.server.Reload(settings))
	f.requireGetCode("InvalidAccessKeyId", "file")
	f.actAs(bob).requireObject("file", "data")
}

func (f *fixture) sendUnsigned(method, url string) int {
	request, err := http.NewRequestWithContext(f.Context(), method, url, nil)
	require.NoError(f, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	response.Body.Close()
	return response.StatusCode
}

func TestFilePermissionsAuthorize(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	other := f.actAs(bob)
	f.requireSuccess(
		f.putObject("public", "data"),
		f.putObject("private", "data"),
		f.files.Chmod(ctx, "private", 0o600),
	)
	other.requireObject("public", "data")
	other.requireGetCode("AccessDenied", "private")
	f.requireCode("AccessDenied", other.putObject("public", "changed"))
	f.requireCode("AccessDenied", other.deleteObject("public"))
	_, err := other.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucketName, Key: new("new")})
	f.requireCode("AccessDenied", err)
	require.Equal(t, []string{"private", "public"}, other.listKeys("", "", 1000))
	require.Equal(t, []string{"private", "public"}, f.listPaths())

	f.requireSuccess(f.files.Chown(ctx, "private", -1, sharedGID), f.files.Chmod(ctx, "private", 0o640))
	other.requireObject("private", "data")

	require.NoError(t, f.files.Mkdir(ctx, "unreadable", 0o700))
	_, err = other.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucketName})
	f.requireCode("AccessDenied", err)
	require.Equal(t, []string{"private", "public", "unreadable/"}, other.listKeys("", "/", 1000))

	require.NoError(t, f.files.Chmod(ctx, ".", 0o700))
	for expectedCount, user := range []*fixture{other, f} {
		listed, err := user.s3.ListBuckets(ctx, &s3.ListBucketsInput{})
		require.NoError(t, err)
		require.Len(t, listed.Buckets, expectedCount)
	}
	other.requireGetCode("AccessDenied", "public")
}

func TestObjectsInheritFromTheirDirectory(t *testing.T) {
	f, ctx := newFixture(t).actAs(bob), t.Context()
	defaultACL := posix.EncodeACL(
		posix.ACLEntry{Tag: posix.TagOwner, Access: 7}, posix.ACLEntry{Tag: posix.TagUser, ID: alice.UID, Access: 7},
		posix.ACLEntry{Tag: posix.TagOwningGroup, Access: 7}, posix.ACLEntry{Tag: posix.TagMask, Access: 7},
		posix.ACLEntry{Tag: posix.TagOther})
	for _, directory := range []string{"plain", "acl"} {
		f.requireSuccess(f.files.Mkdir(ctx, directory, 0o700), f.files.Chown(ctx, directory, 0, sharedGID),
			f.files.Chmod(ctx, directory, 0o775|fs.ModeSetgid))
	}
	require.NoError(t, f.files.SetXattr(ctx, "acl", posix.DefaultACLXattr, defaultACL))
	for directory, expectedMode := range map[string]fs.FileMode{"plain": 0o640, "acl": 0o660} {
		f.requireSuccess(
			f.putObject(directory+"/a/put", "data"),
			f.completeUpload(f.startUpload(directory+"/b/parts", "data")),
		)
		for _, key := range []string{directory + "/a/put", directory + "/b/parts"} {
			info := f.statPath(key)
			require.Equal(t, expectedMode, info.Mode(), key)
			require.Equal(t, [2]uint32{bob.UID, sharedGID}, [2]uint32{getAttributes(info).UID, getAttributes(info).GID})
			_, _, err := f.actAs(alice).getObject(key)
			require.Equal(t, directory == "acl", err == nil, "%s: %v", key, err)
		}
	}
}

func TestNestedProjectCountsObjectsAndParts(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.putObject("project/sub/", ""), f.files.Symlink(ctx, "project/sub", "link"),
		f.cluster.SetQuota(ctx, f.directory+"/project", client.QuotaAmount{Bytes: 1 << 20}))
	for _, directory := range []string{"project/new/", "link/"} {
		f.requireSuccess(
			f.putObject(directory+"put", "data"),
			f.completeUpload(f.startUpload(directory+"parts", "data")),
		)
		f.requireObject(directory+"parts", "data")
	}
	large := newRandomText(2 << 20)
	f.requireCode("QuotaExceeded", f.putObject("project/sub/put", large))
	f.requireObject("project/sub/put", "data")
	_, err := f.uploadPart(f.startUpload("project/large"), 1, large)
	f.requireCode("QuotaExceeded", err)
	require.Equal(t, []string{"project/large"}, f.listUploadKeys())
}

func TestNoKeyOrLinkLeavesTheBucket(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	outside := f.directory + "/../outside"
	f.requireSuccess(
		f.cluster.Mkdir(ctx, outside, 0o777),
		f.cluster.WriteFile(ctx, outside+"/file", []byte("x"), 0o666),
		f.files.Symlink(ctx, "../outside", "relative"),
		f.files.Symlink(ctx, outside, "absolute"),
		f.files.Symlink(ctx, "../outside/file", "to-file"),
		f.putObject("sub/file", "inside"),
		f.files.Symlink(ctx, "../sub/file", "sub/link"),
	)
	f.requireObject("sub/link", "inside")
	f.requireGetCode("AccessDenied", "to-file")
	for _, key := range []string{"relative/file", "absolute/file"} {
		f.requireGetCode("AccessDenied", key)
		f.requireCode("AccessDenied", f.putObject(key, "changed"))
		f.requireCode("AccessDenied", f.deleteObject(key))
		_, err := f.s3.CopyObject(
			ctx,
			&s3.CopyObjectInput{Bucket: bucketName, Key: new("copy"), CopySource: new("runs/" + key)},
		)
		f.requireCode("AccessDenied", err)
	}
	for _, key := range []string{
		"../outside/file", "a/../b", "./a", "a//b", "/a", "a\x00", "\xff", strings.Repeat("a", 256), stagingName + "/a",
	} {
		require.Error(t, f.putObject(key, "changed"), key)
		_, err := parseKey(key)
		require.Error(t, err, key)
	}
	deleted, err := f.s3.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: bucketName, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("../outside/file")}}},
	})
	require.True(t, err != nil || len(deleted.Errors) == 1)
	require.Empty(t, f.listKeys("../", "", 1000))
	require.Equal(t, []string{"absolute", "relative", "sub/file", "sub/link", "to-file"}, f.listKeys("", "", 1000))
	contents, err := f.cluster.ReadFile(ctx, outside+"/file")
	require.NoError(t, err)
	require.Equal(t, "x", string(contents))
}

func TestStagingNameCannotRedirectRoot(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.files.Mkdir(ctx, "private", 0o700), f.files.Symlink(ctx, "private", stagingName))
	requireRefusal := func() {
		_, err := f.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucketName, Key: new("key")})
		f.requireCode("InternalError", err)
	}
	requireRefusal()
	f.requireSuccess(f.files.Unlink(ctx, stagingName), f.writeFile("private/file", ""),
		f.files.Rename(ctx, "private", stagingName))
	requireRefusal()
	require.Equal(t, fs.FileMode(0o700), f.statPath(stagingName).Mode().Perm())
	require.Equal(t, []string{stagingName, stagingName + "/file"}, f.listPaths())
}

func TestUnsupportedFeaturesAreRefused(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	require.NoError(t, f.putObject("file", "data"))
	for _, input := range []s3.PutObjectInput{
		{ServerSideEncryption: types.ServerSideEncryptionAes256}, {Tagging: new("a=b")},
		{ACL: types.ObjectCannedACLPublicRead}, {IfMatch: new(`"etag"`)},
	} {
		input.Bucket, input.Key = bucketName, new("file")
		_, err := f.s3.PutObject(ctx, &input)
		f.requireCode("NotImplemented", err)
	}
	_, err := f.s3.DeleteObject(
		ctx,
		&s3.DeleteObjectInput{Bucket: bucketName, Key: new("file"), IfMatch: new(`"etag"`)},
	)
	f.requireCode("NotImplemented", err)
	_, err = f.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucketName, Key: new("file"), VersionId: new("1")})
	require.Error(t, err)
	f.requireObject("file", "data")
	_, err = f.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("other")})
	f.requireCode("AccessDenied", err)
	_, err = f.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucketName, ObjectLockEnabledForBucket: new(true)})
	f.requireCode("NotImplemented", err)
	require.Equal(t, http.StatusNotImplemented, f.sendUnsigned("PUT", f.endpoint+"/runs/file?X-Amz-Tagging=a"))
	_, err = f.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucketName})
	require.NoError(t, err)
}

// With TLS, the SDK sends unsigned chunks and a trailing checksum.
func TestTLSCarriesChunkedBodies(t *testing.T) {
	f := newFixture(t)
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	settings := f.newSettings()
	settings.Certificate = &issuer.TLS.Certificates[0]
	require.ErrorContains(t, f.server.Reload(settings), "needs a restart")
	f = f.addGateway(settings)
	f.s3 = s3.New(f.s3.Options(), func(options *s3.Options) {
		options.BaseEndpoint, options.HTTPClient = new(strings.Replace(f.endpoint, "http", "https", 1)), issuer.Client()
	})
	contents := newRandomText(3 << 20)
	put, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: bucketName, Key: new("file"), Body: strings.NewReader(contents),
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c,
	})
	require.NoError(t, err)
	require.NotEmpty(t, put.ChecksumCRC32C)
	f.requireObject("file", contents)
}

func TestFormUploadIsCheckedLikeAPut(t *testing.T) {
	f := newFixture(t)
	postFile := func(name, value string) int {
		signed, err := s3.NewPresignClient(f.s3).PresignPostObject(t.Context(),
			&s3.PutObjectInput{Bucket: bucketName, Key: new("file")},
			func(options *s3.PresignPostOptions) { options.Conditions = []any{map[string]string{name: value}} })
		require.NoError(t, err)
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		signed.Values[name] = value
		for name, value := range signed.Values {
			require.NoError(t, form.WriteField(name, value))
		}
		f.requireSuccess(form.WriteField("file", "data"), form.Close())
		response, err := http.Post(f.endpoint+"/runs", form.FormDataContentType(), &body)
		require.NoError(t, err)
		response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusNotImplemented, postFile("x-amz-server-side-encryption", "AES256"))
	require.Equal(t, http.StatusNotImplemented, postFile("acl", "public-read"))
	require.Equal(t, http.StatusBadRequest, postFile("x-amz-checksum-crc32", "AAAAAA=="))
	require.Empty(t, f.listPaths())
	require.Equal(t, http.StatusNoContent, postFile("acl", "private"))
	f.requireObject("file", "data")
}
