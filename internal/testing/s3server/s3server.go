// Package s3server runs MinIO on the loopback interface, for tests.
package s3server

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// Bucket exists and is empty when Start returns.
	Bucket = "mirror"

	accessKey = "vulcan-test"
	secretKey = "vulcan-test-secret"
)

// Server stops when its test ends.
type Server struct {
	// Endpoint is the value for --s3-endpoint.
	Endpoint string
	// Directory has the server's files.
	Directory string
}

// Start also puts the server's credentials into the environment. They are the same for all servers,
// so parallel tests may call it.
func Start(t testing.TB) Server {
	executable, err := exec.LookPath("minio")
	require.NoError(t, err, "run scripts/install-test-dependencies")
	address, directory := chooseAddress(t), t.TempDir()
	command := exec.Command(executable, "server", "--quiet", "--address", address, filepath.Join(directory, "data"))
	// These settings keep the server from contacting, or listening to, anything else.
	command.Env = []string{
		"MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey, "HOME=" + directory,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "AWS_EC2_METADATA_DISABLED=true",
	}
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, "")})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		err := client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{})
		if minio.ToErrorResponse(err).Code != minio.BucketAlreadyOwnedByYou {
			assert.NoError(attempt, err)
		}
	}, time.Minute, 50*time.Millisecond)
	require.NoError(t, os.Setenv("AWS_ACCESS_KEY_ID", accessKey))
	require.NoError(t, os.Setenv("AWS_SECRET_ACCESS_KEY", secretKey))
	return Server{Endpoint: "http://" + address, Directory: directory}
}

// chooseAddress uses a random loopback address, so that no other process takes the port before the server does.
func chooseAddress(t testing.TB) string {
	var octets [2]byte
	_, _ = rand.Read(octets[:])
	listener, err := net.Listen("tcp", fmt.Sprintf("127.83.%d.%d:0", octets[0], octets[1]%254+1))
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}
