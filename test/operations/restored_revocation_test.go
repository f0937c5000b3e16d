package operations

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func (f fixture) getRevocationsPath(nodeName string) string {
	file, err := config.Load(f.GetConfigPath(f.getNode(nodeName)[0]))
	require.NoError(f.t, err)
	return strings.TrimSuffix(file.CredentialsFile, ".pem") + ".revoked"
}

func TestRestoreRevokesWhoJoinedWithARevokedToken(t *testing.T) {
	f := startSmallFixture(t)
	joinCluster := func(token *enrollment.Token, name string) string {
		path, err := enrollment.Join(t.Context(), token, t.TempDir(), name, config.File{})
		require.NoError(t, err)
		return path
	}
	earlyToken, lateToken, validToken := f.createToken("client"), f.createToken("client"), f.createToken("client")
	validPaths := []string{joinCluster(earlyToken, "first"), joinCluster(lateToken, "second")}
	f.RequireCommand("certificate", "revoke", earlyToken.Identity.Name, "--yes")
	backupPath, _ := f.createBackup()
	f.RequireCommand("certificate", "revoke", lateToken.Identity.Name, "--yes")
	f.waitUntil("a storage node has saved the revocation", func() bool {
		names, _ := os.ReadFile(f.getRevocationsPath("storage0"))
		return strings.Contains(string(names), lateToken.Identity.Name)
	})

	require.NoError(t, f.KillNodes(f.Nodes))
	require.NoError(t, os.RemoveAll(f.getRevocationsPath("meta0")))
	f.replaceMetadataNodes()
	revokedPaths := []string{joinCluster(earlyToken, "early"), joinCluster(lateToken, "late")}
	joinCluster(validToken, "early")
	validPaths = append(validPaths, joinCluster(validToken, "third"))
	f.RequireCommand("backup", "restore", backupPath)
	require.Regexp(t, `early +client +revoked`, f.RequireCommand("certificate", "list"))
	f.StartStoppedNodes()
	f.requireHealthy()
	for _, path := range revokedPaths {
		f.waitUntil("the certificate is refused", func() bool {
			return strings.Contains(f.RunCommand("ls", "/", "--config", path).Stderr, "revoked")
		})
	}
	for _, path := range validPaths {
		f.RequireCommand("ls", "/", "--config", path)
	}
}

// prepareRestoreWithRevokedToken returns a backup and a client token that is revoked in it. It replaces the
// metadata nodes by machines without revocations.
func (f fixture) prepareRestoreWithRevokedToken() (backupPath string, token *enrollment.Token) {
	token = f.createToken("client")
	f.RequireCommand("certificate", "revoke", token.Identity.Name, "--yes")
	backupPath, _ = f.createBackup()
	require.NoError(f.t, f.KillNodes(f.Nodes))
	require.NoError(f.t, os.RemoveAll(f.getRevocationsPath("meta0")))
	f.replaceMetadataNodes()
	return backupPath, token
}

func TestJoinWithARevokedTokenRevokesNoOtherRole(t *testing.T) {
	f := startSmallFixture(t)
	backupPath, token := f.prepareRestoreWithRevokedToken()
	path, err := enrollment.Join(t.Context(), token, t.TempDir(), "storage0", config.File{})
	require.NoError(t, err)
	f.RequireCommand("backup", "restore", backupPath)
	f.StartStoppedNodes()
	f.requireHealthy()
	require.Contains(t, f.RunCommand("ls", "/", "--config", path).Stderr, "revoked")
	require.Contains(t, f.RunCommand("certificate", "renew", "--config", path).Stderr, "revoked")
	require.Regexp(t, `storage0 +client +revoked`, f.RequireCommand("certificate", "list"))
}

func TestRevokedTokenCannotJoinBeforeARestore(t *testing.T) {
	_, token := startSmallFixture(t).prepareRestoreWithRevokedToken()
	_, err := enrollment.Join(t.Context(), token, t.TempDir(), "early", config.File{})
	if err != nil {
		require.ErrorContains(t, err, "revoked")
	}
	knownbug.ExpectFailure(t, "quota-7", err == nil, "new metadata machines issued a certificate for a revoked token")
}
