package gateway

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// connectWithScope returns a client whose certificate is limited to the bucket, which becomes a project.
func (f *fixture) connectWithScope() *client.Client {
	require.NoError(f, f.cluster.SetQuota(f.Context(), f.directory, client.QuotaAmount{Bytes: 1 << 30}))
	executable, directory := testcluster.BuildExecutable(f), f.TempDir()
	token, err := exec.Command(executable, "token", "client", "--project", f.directory).Output()
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(directory+"/token", token, 0o600))
	name := "gateway-" + strings.ToLower(rand.Text()[:8])
	join := exec.Command(executable, "join", directory+"/token", "--dir", directory, "--name", name)
	output, err := join.CombinedOutput()
	require.NoError(f, err, "%s", output)
	scoped, err := client.Connect(f.Context(), client.Options{ConfigFile: directory + "/mount.toml"})
	require.NoError(f, err)
	f.Cleanup(func() { scoped.Close() })
	return scoped.WithUser(client.User{})
}

func TestScopedDeleteKeepsADirectoryWithSnapshots(t *testing.T) {
	f := newFixture(t)
	scoped := f.connectWithScope()
	f = f.addGatewayWithClient(scoped, f.newSettings())
	f.requireSuccess(f.putObject("run/file", ""), f.putObject("other/file", ""))
	_, err := f.cluster.CreateSnapshot(t.Context(), f.directory+"/run", "first", client.SnapshotOptions{})
	f.requireSuccess(err, f.deleteObject("run/file"), f.deleteObject("other/file"))
	require.Equal(t, []string{"run"}, f.listPaths())
	_, err = scoped.ListSnapshots(t.Context(), f.directory+"/run")
	require.ErrorIs(t, err, syscall.EACCES)
}

func TestUploadIntoAProjectGivesNoDirectoryOutsideIt(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.putObject("project/", ""), f.files.Chown(ctx, ".", 0, 0),
		f.cluster.SetQuota(ctx, f.directory+"/project", client.QuotaAmount{Bytes: 1 << 20}))
	f.startUpload("project/object", "data")
	user := f.files.WithUser(client.User{UID: alice.UID, GID: alice.GID})
	require.ErrorIs(t, user.WriteFile(ctx, "outside", nil, 0o644), syscall.EACCES)
	err := user.WriteFile(ctx, fmt.Sprintf("%s/%d/large", stagingName, alice.UID), make([]byte, 2<<20), 0o644)
	knownbug.ExpectFailure(t, "gateways-12", err == nil, "the user writes more than the quota in the staging directory")
}

func TestMoveOntoALinkThroughTwoGatewaysKeepsTheFile(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putObject("work", "reads"), f.files.Symlink(t.Context(), "work", "result"))
	f.headObject("work")
	f.headObject("result")
	_ = f.addGateway(f.newSettings()).deleteObject("work")
	_, _, err := f.getObject("result")
	knownbug.ExpectFailure(t, "gateways-15", getErrorCode(err) == "NoSuchKey", "the delete has removed the only copy")
}

func TestListedLinkFollowsATargetThatIsListedAndDeleted(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putObject("published/", ""), f.putObject("work/sample", "deleted"),
		f.files.Symlink(t.Context(), "../work/sample", "published/sample"))
	f.listKeys("published/", "/", 1000)
	f.listKeys("work/", "/", 1000)
	f.requireSuccess(f.deleteObject("work/sample"))
	_, _, err := f.getObject("published/sample")
	knownbug.ExpectFailure(t, "regateways-4", err == nil, "the link has become a copy of the deleted bytes")
}

func TestPutWithAPrivateACLIsPrivate(t *testing.T) {
	f := newFixture(t)
	_, err := f.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucketName, Key: new("file"), ACL: "private"})
	require.NoError(t, err)
	_, _, err = f.actAs(bob).getObject("file")
	knownbug.ExpectFailure(t, "s3-private-acl", err == nil, "another user reads the object")
}
