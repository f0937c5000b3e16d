// Package test runs the vulcan-s3 executable with real clients and a mount.
package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// executable is the path of vulcan-s3, whose directory is in PATH.
var executable string

func TestMain(m *testing.M) {
	directory, err := filepath.Abs("../../bin/test-s3")
	if err != nil {
		panic(err)
	}
	executable = filepath.Join(directory, "vulcan-s3")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		panic(err)
	}
	overlayFlag, err := clockoffset.WriteOverlay(directory)
	if err != nil {
		panic(err)
	}
	build := exec.Command("go", "build", overlayFlag, "-o", executable, "../cmd/vulcan-s3")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build %s: %v\n%s", executable, err, output))
	}
	os.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	m.Run()
}

// fixture is a cluster with one mount, to which "vulcan cluster up --s3" has added a gateway.
type fixture struct {
	*testcluster.Cluster
	t       testing.TB
	gateway localcluster.Node
	access  localcluster.S3Access
	// s3 loads no default configuration, so it contacts only the gateway. It does not retry.
	s3 *s3.Client
	// bucketPath is the bucket's directory in the mount.
	bucketPath string
}

func startFixture(t testing.TB) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Options{MetaCount: 1, MountCount: 1}), t: t}
	var result struct{ S3 localcluster.S3Access }
	output := f.RequireCommand("cluster", "up", "--dir", f.Directory, "--s3", "--json")
	grown, err := localcluster.Open(f.Directory)
	require.NoError(t, err)
	f.Nodes, f.gateway = grown.Nodes, grown.ListNodes(localcluster.RoleS3)[0]
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	f.access, f.bucketPath = result.S3, f.Mounts[0]+result.S3.Directory
	f.s3 = newClient(f.access.Endpoint, f.access.AccessKey, f.access.SecretKey)
	return f
}

func newClient(endpoint, accessKey, secretKey string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})
}

// runScript runs bash in directory, with no other variables than environment unless that is nil.
func runScript(ctx context.Context, t *testing.T, directory string, environment []string, script string) {
	command := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c", script)
	command.Dir, command.Env = directory, environment
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
