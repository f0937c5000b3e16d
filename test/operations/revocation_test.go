package operations

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (f fixture) createToken(role string) *enrollment.Token {
	token, err := enrollment.DecodeToken(f.RequireCommand("token", role))
	require.NoError(f.t, err)
	return token
}

func (f fixture) readLog(nodeName string) string {
	log, err := os.ReadFile(f.GetLogPath(f.getNode(nodeName)[0]))
	require.NoError(f.t, err)
	return string(log)
}

func TestNodeThatMissedARevocationIssuesNoCertificate(t *testing.T) {
	f := startFixture(t, 3)
	token, validToken := f.createToken("admin"), f.createToken("meta")
	token.MetaAddresses = token.MetaAddresses[:1]
	require.NoError(t, f.KillNodes(f.getNode("meta0")))
	f.RequireCommand("certificate", "revoke", token.Identity.Name, "--yes", "--force")
	require.NoError(t, f.KillNodes(f.Nodes))
	require.NoError(t, f.StartNode(f.getNode("meta0")[0]))
	getRefusal := func() string {
		_, err := enrollment.Join(t.Context(), token, t.TempDir(), "laptop", config.File{})
		require.Error(t, err, "a revoked token yielded a certificate")
		return err.Error()
	}
	f.waitUntil("meta0 listens", func() bool { return !strings.Contains(getRefusal(), "connection refused") })
	getRefusal()

	// The holder of the authority's key needs no control leader.
	admin, err := config.Load(f.GetAdminConfigPath())
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.Symlink(admin.AuthorityFile, filepath.Join(directory, enrollment.AuthorityFileName)))
	_, err = enrollment.Join(t.Context(), validToken, directory, "meta3", config.File{})
	require.NoError(t, err)

	f.StartStoppedNodes()
	f.waitUntil("the refusal names the revocation", func() bool { return strings.Contains(getRefusal(), "is revoked") })
}

func TestRevokedMetadataNodeBlocksNoJoin(t *testing.T) {
	f := startFixture(t, 3)
	f.RequireCommand("certificate", "revoke", "meta0", "--yes")
	f.waitUntil("meta0 is down", func() bool { return !f.listNodes()["meta0"].Up })
	f.waitUntil("a machine joins", func() bool {
		_, result := f.runJoin("laptop", "client")
		require.True(t, result.ExitCode == 0 || strings.Contains(result.Stderr, "no metadata node"), result.Stderr)
		return result.ExitCode == 0
	})
	f.RequireCommand("certificate", "renew")
}

func startQuietFixture(t *testing.T) fixture {
	t.Parallel()
	configure := func(_ localcluster.Node, file *config.File) { file.LogLevel = slog.LevelWarn }
	return fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, Configure: configure}), t}
}

func TestTokenUseIsLoggedAtAnyLevel(t *testing.T) {
	f := startQuietFixture(t)
	_, result := f.runJoin("laptop", "client")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Regexp(t, `"certificate issued".*"laptop"`, f.readLog("meta0"))
}

func TestCallRefusedForItsRoleIsLogged(t *testing.T) {
	f := startQuietFixture(t)
	directory, _ := f.runJoin("laptop", "client")
	result := f.RunCommand("certificate", "revoke", "admin", "--yes", "--config", directory+"/mount.toml")
	require.Contains(t, result.Stderr, "needs the role")
	line := regexp.MustCompile(`"administrative call".*"control.RevokeName".*`).FindString(f.readLog("meta0"))
	require.Regexp(t, `"certificate":"laptop".*"outcome":"refused"`, line)
}
