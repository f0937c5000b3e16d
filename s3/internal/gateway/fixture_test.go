package gateway

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunWithSharedCluster(m) }

const sharedGID = 2000

var (
	bucketName = new("runs")
	alice      = config.S3Key{AccessKey: "alice", SecretKey: "alice-test-secret", UID: 1001, GID: 1001}
	bob        = config.S3Key{
		AccessKey: "bob", SecretKey: "bob-test-secret", UID: 1002, GID: 1002, Groups: []uint32{sharedGID}, Umask: "027",
	}
)

// fixture has a gateway with one bucket, which alice owns.
type fixture struct {
	*testing.T
	// s3 acts as alice.
	s3 *s3.Client
	// files has a session of its own, like a mount. It acts as root, and its paths start in the bucket.
	files     *client.Client
	cluster   *client.Client
	directory string
	server    *Server
	endpoint  string
}

func connectAsRoot(t *testing.T) *client.Client {
	cluster, err := client.Connect(t.Context(), client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { cluster.Close() })
	return cluster.WithUser(client.User{})
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t, cluster: connectAsRoot(t), directory: "/" + rand.Text() + "/bucket"}
	require.NoError(t, f.cluster.MkdirAll(t.Context(), f.directory, 0o755))
	require.NoError(t, f.cluster.Chown(t.Context(), f.directory, int(alice.UID), int(alice.GID)))
	var err error
	f.files, err = f.cluster.Confine(t.Context(), f.directory)
	require.NoError(t, err)
	return f.addGateway(f.newSettings())
}

func (f *fixture) newSettings() *config.S3Settings {
	return &config.S3Settings{
		S3File: config.S3File{ListenAddress: "127.0.0.1:0", Buckets: map[string]string{*bucketName: f.directory}},
		Keys:   map[string]config.S3Key{alice.AccessKey: alice, bob.AccessKey: bob},
	}
}

// addGateway returns the fixture of a further gateway, which has its own session.
func (f *fixture) addGateway(settings *config.S3Settings) *fixture {
	return f.addGatewayWithClient(connectAsRoot(f.T), settings)
}

func (f *fixture) addGatewayWithClient(cluster *client.Client, settings *config.S3Settings) *fixture {
	added := *f
	added.server = New(cluster, settings, nil)
	addresses, result := make(chan net.Addr, 1), make(chan error, 1)
	go func() { result <- added.server.Serve(f.Context(), func(address net.Addr) { addresses <- address }) }()
	select {
	case address := <-addresses:
		added.endpoint = "http://" + address.String()
	case err := <-result:
		f.Fatal(err)
	}
	f.Cleanup(func() { require.NoError(f, <-result) })
	return added.actAs(alice)
}

// actAs loads no default configuration, so its client contacts only the gateway. It does not retry.
func (f *fixture) actAs(key config.S3Key) *fixture {
	changed := *f
	changed.s3 = s3.New(s3.Options{
		BaseEndpoint: &f.endpoint, UsePathStyle: true, Region: "eu-west-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, ""),
	})
	return &changed
}

func (f *fixture) requireCode(expected string, err error) {
	f.Helper()
	require.Equal(f, expected, getErrorCode(err), "%v", err)
}

func getErrorCode(err error) string {
	if apiErr, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return apiErr.ErrorCode()
	}
	return fmt.Sprint(err)
}

func (f *fixture) requireSuccess(failures ...error) {
	f.Helper()
	require.NoError(f, errors.Join(failures...))
}

func (f *fixture) putObject(key, contents string) error {
	_, err := f.s3.PutObject(
		f.Context(),
		&s3.PutObjectInput{Bucket: bucketName, Key: &key, Body: strings.NewReader(contents)},
	)
	return err
}

func (f *fixture) deleteObject(key string) error {
	_, err := f.s3.DeleteObject(f.Context(), &s3.DeleteObjectInput{Bucket: bucketName, Key: &key})
	return err
}

func (f *fixture) getObject(key string) (contents, etag string, err error) {
	object, err := f.s3.GetObject(f.Context(), &s3.GetObjectInput{Bucket: bucketName, Key: &key})
	if err != nil {
		return "", "", err
	}
	defer object.Body.Close()
	data, err := io.ReadAll(object.Body)
	return string(data), *object.ETag, err
}

// requireObject returns the ETag.
func (f *fixture) requireObject(key, expected string) string {
	f.Helper()
	contents, etag, err := f.getObject(key)
	require.NoError(f, err)
	require.True(f, contents == expected, "%s has %d bytes %.20q, expected %d bytes %.20q",
		key, len(contents), contents, len(expected), expected)
	return etag
}

func (f *fixture) requireGetCode(expected, key string) {
	f.Helper()
	_, _, err := f.getObject(key)
	f.requireCode(expected, err)
}

// listPaths returns everything in the bucket's directory.
func (f *fixture) listPaths() (paths []string) {
	require.NoError(f, fs.WalkDir(f.files.FS(f.Context()), ".", func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths[1:]
}

func (f *fixture) statPath(path string) fs.FileInfo {
	info, err := f.files.Lstat(f.Context(), path)
	require.NoError(f, err)
	return info
}

func (f *fixture) writeFile(path, contents string) error {
	return f.files.WriteFile(f.Context(), path, []byte(contents), 0o644)
}

func newRandomText(length int) string {
	data := make([]byte, length)
	rand.Read(data)
	return string(data)
}

type testUpload struct {
	key, id *string
	parts   []types.CompletedPart
}

func (f *fixture) startUpload(key string, parts ...string) testUpload {
	f.Helper()
	created, err := f.s3.CreateMultipartUpload(
		f.Context(),
		&s3.CreateMultipartUploadInput{Bucket: bucketName, Key: &key},
	)
	require.NoError(f, err)
	u := testUpload{key: &key, id: created.UploadId}
	for index, contents := range parts {
		part, err := f.uploadPart(u, int32(index+1), contents)
		require.NoError(f, err)
		u.parts = append(u.parts, part)
	}
	return u
}

func (f *fixture) uploadPart(u testUpload, number int32, contents string) (types.CompletedPart, error) {
	part, err := f.s3.UploadPart(f.Context(), &s3.UploadPartInput{
		Bucket: bucketName, Key: u.key, UploadId: u.id, PartNumber: &number, Body: strings.NewReader(contents),
	})
	if err != nil {
		return types.CompletedPart{}, err
	}
	return types.CompletedPart{PartNumber: &number, ETag: part.ETag}, nil
}

func (u testUpload) describeCompletion() *s3.CompleteMultipartUploadInput {
	return &s3.CompleteMultipartUploadInput{
		Bucket:          bucketName,
		Key:             u.key,
		UploadId:        u.id,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
	}
}

func (f *fixture) completeUpload(u testUpload) error {
	_, err := f.s3.CompleteMultipartUpload(f.Context(), u.describeCompletion())
	return err
}

func (f *fixture) abortUpload(u testUpload) error {
	_, err := f.s3.AbortMultipartUpload(f.Context(),
		&s3.AbortMultipartUploadInput{Bucket: bucketName, Key: u.key, UploadId: u.id})
	return err
}

func (f *fixture) listUploadKeys() (keys []string) {
	listed, err := f.s3.ListMultipartUploads(f.Context(), &s3.ListMultipartUploadsInput{Bucket: bucketName})
	require.NoError(f, err)
	for _, listedUpload := range listed.Uploads {
		keys = append(keys, *listedUpload.Key)
	}
	return keys
}

func (f *fixture) headObject(key string) *s3.HeadObjectOutput {
	f.Helper()
	object, err := f.s3.HeadObject(f.Context(), &s3.HeadObjectInput{Bucket: bucketName, Key: &key})
	require.NoError(f, err)
	return object
}

// copyObject copies source, which begins with its bucket.
func (f *fixture) copyObject(source, key string) error {
	_, err := f.s3.CopyObject(f.Context(), &s3.CopyObjectInput{Bucket: bucketName, Key: &key, CopySource: &source})
	return err
}

// copyPart adds source, which begins with its bucket, as the next part of u.
func (f *fixture) copyPart(u *testUpload, source string) error {
	number := int32(len(u.parts) + 1)
	part, err := f.s3.UploadPartCopy(f.Context(), &s3.UploadPartCopyInput{
		Bucket: bucketName, Key: u.key, UploadId: u.id, PartNumber: &number, CopySource: &source,
	})
	if err == nil {
		u.parts = append(u.parts, types.CompletedPart{PartNumber: &number, ETag: part.CopyPartResult.ETag})
	}
	return err
}
