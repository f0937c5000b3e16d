package operations

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (f fixture) getRevocationsPath(nodeName string) string {
	file, err := config.Load(f.GetConfigPath(f.getNode(nodeName)[0]))
	require.NoError(f.t, err)
	return strings.TrimSuffix(file.CredentialsFile, ".pem") + ".revoked"
}

func TestRevokedOfflineTokenGivesNoAccessToRestoredFiles(t *testing.T) {
	f := startSmallFixture(t)
	joinCluster := func(token *enrollment.Token, name string) string {
		path, err := enrollment.Join(t.Context(), token, t.TempDir(), name, config.File{})
		require.NoError(t, err)
		return path
	}
	earlyToken, lateToken := f.createOfflineToken(pki.RoleClient), f.createOfflineToken(pki.RoleClient)
	validToken := f.createOfflineToken(pki.RoleClient)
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
	requireRefusal := func(tokens ...*enrollment.Token) {
		for _, token := range tokens {
			_, err := enrollment.Join(t.Context(), token, t.TempDir(), "refused", config.File{})
			require.ErrorContains(t, err, "revoked")
		}
	}
	requireRefusal(earlyToken, lateToken, validToken)
	revokedPaths := []string{f.joinAsEarlierRelease(earlyToken, "early"), f.joinAsEarlierRelease(lateToken, "late")}
	f.RequireCommand("backup", "restore", backupPath)
	for _, path := range revokedPaths {
		require.Contains(t, f.RunCommand("ls", "/", "--config", path).Stderr, "revoked")
	}
	requireRefusal(earlyToken, lateToken, validToken)
	f.StartStoppedNodes()
	f.requireHealthy()
	requireRefusal(earlyToken, lateToken)
	validPaths = append(validPaths, joinCluster(validToken, "third"))
	for _, path := range validPaths {
		f.RequireCommand("ls", "/", "--config", path)
	}
}

// prepareRestoreWithRevokedTokens returns a backup in which tokens are revoked. It replaces the
// metadata nodes by machines without revocations.
func (f fixture) prepareRestoreWithRevokedTokens(tokens ...*enrollment.Token) (backupPath string) {
	for _, token := range tokens {
		f.RequireCommand("certificate", "revoke", token.Identity.Name, "--yes", "--force")
	}
	backupPath, _ = f.createBackup()
	require.NoError(f.t, f.KillNodes(f.Nodes))
	require.NoError(f.t, os.RemoveAll(f.getRevocationsPath("meta0")))
	f.replaceMetadataNodes()
	return backupPath
}

func TestJoinWithARevokedTokenRevokesNoOtherRole(t *testing.T) {
	f := startSmallFixture(t)
	token := f.createOfflineToken(pki.RoleClient)
	backupPath := f.prepareRestoreWithRevokedTokens(token)
	path := f.joinAsEarlierRelease(token, "storage0")
	f.RequireCommand("backup", "restore", backupPath)
	f.StartStoppedNodes()
	f.requireHealthy()
	require.Contains(t, f.RunCommand("ls", "/", "--config", path).Stderr, "revoked")
	require.Contains(t, f.RunCommand("certificate", "renew", "--config", path).Stderr, "revoked")
	require.Regexp(t, `storage0 +client +revoked`, f.RequireCommand("certificate", "list"))
}

func TestTokenNeedsARunningCluster(t *testing.T) {
	f := startSmallFixture(t)
	require.NoError(t, f.KillNodes(f.Nodes))
	result := f.RunCommand("token", "client")
	require.NotZero(t, result.ExitCode)
	require.Empty(t, result.Stdout)
	require.Contains(t, result.Stderr, "the metadata nodes must be running")
}

// joinAsEarlierRelease leaves the certificate and the record of a join that release 0.5.0 has admitted to an empty
// cluster with token.
func (f fixture) joinAsEarlierRelease(token *enrollment.Token, name string) (configPath string) {
	file, err := config.Load(f.GetAdminConfigPath())
	require.NoError(f.t, err)
	authority, err := pki.LoadAuthority(file.AuthorityFile)
	require.NoError(f.t, err)
	principal := pki.Principal{Name: name, Role: token.Identity.GrantedRole}
	member, err := enrollment.NewMember(authority, principal, config.File{MetaAddresses: file.MetaAddresses})
	require.NoError(f.t, err)
	configPath, err = member.Save(f.t.TempDir(), "client")
	require.NoError(f.t, err)

	endpoint, err := file.NewEndpoint()
	require.NoError(f.t, err)
	defer endpoint.Close()
	control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
	info := pki.CertificateInfo{Principal: principal, Expiry: time.Now().Add(time.Hour)}
	record := controlpb.NewCertificateRecord(info)
	record.Token, record.UnverifiedTokens = token.Identity.Name, []string{token.Identity.Name}
	_, err = controlclient.Call(f.t.Context(), control, controlpb.RecordNames,
		&controlpb.RecordNamesRequest{Certificates: []*controlpb.CertificateRecord{record}})
	require.NoError(f.t, err)
	return configPath
}

// createOfflineToken returns the token that release 0.5.0 creates while the cluster does not answer.
func (f fixture) createOfflineToken(role pki.Role) *enrollment.Token {
	file, err := config.Load(f.GetAdminConfigPath())
	require.NoError(f.t, err)
	authority, err := pki.LoadAuthority(file.AuthorityFile)
	require.NoError(f.t, err)
	token, err := enrollment.NewToken(authority, file.MetaAddresses, role, nil, time.Hour, "")
	require.NoError(f.t, err)
	return token
}

func TestRevokedTokenCannotJoinBeforeARestore(t *testing.T) {
	f := startSmallFixture(t)
	joinCluster := func(token *enrollment.Token, name string) error {
		_, err := enrollment.Join(t.Context(), token, t.TempDir(), name, config.File{})
		return err
	}
	offlineToken, tokens := f.createOfflineToken(pki.RoleClient), []*enrollment.Token{
		f.createToken("client"), f.createToken("storage"), f.createToken("meta"), f.createToken("admin"),
		f.createOfflineToken(pki.RoleMeta), f.createOfflineToken(pki.RoleAdmin),
		f.createOfflineToken(pki.RoleClient), f.createOfflineToken(pki.RoleStorage),
	}
	backupPath := f.prepareRestoreWithRevokedTokens(append(tokens, offlineToken)...)
	for _, token := range tokens {
		require.ErrorContains(t, joinCluster(token, "early"), "revoked", "role %s", token.Identity.GrantedRole)
	}
	require.NoError(t, joinCluster(f.createToken("admin"), "new"))
	f.RequireCommand("backup", "restore", backupPath)
	require.ErrorContains(t, joinCluster(offlineToken, "offline"), "revoked")
}

func TestStorageNodeAddedAfterTheBackupRestoresRevocations(t *testing.T) {
	f := startSmallFixture(t)
	configPath := f.joinClient("stolen")
	backupPath, _ := f.createBackup()
	f.growCluster(1, 4)
	f.RequireCommand("certificate", "revoke", "stolen", "--yes")
	f.waitUntilFileContains(f.getRevocationsPath("storage3"), "stolen")
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	require.NoError(t, os.RemoveAll(f.getRevocationsPath("meta0")))
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", backupPath)
	f.startNodes(f.getNode("storage3"))
	f.waitUntil("storage3 is up", func() bool { return f.listNodes()["storage3"].Up })
	require.Contains(t, f.RunCommand("ls", "/", "--config", configPath).Stderr, "is revoked")
}

func TestStorageNodeAddedAfterTheRestoreRevokesNothing(t *testing.T) {
	f := startSmallFixture(t)
	backupPath, _ := f.createBackup()
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", backupPath)
	registerWithRevocation := func(name string) {
		directory, result := f.runJoin(name, "storage")
		require.Zero(t, result.ExitCode, result.Stderr)
		file, err := config.Load(directory + "/storage.toml")
		require.NoError(t, err)
		endpoint, err := file.NewEndpoint()
		require.NoError(t, err)
		defer endpoint.Close()
		control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
		clusterMap, err := control.RefreshMap(t.Context())
		require.NoError(t, err)
		request := &controlpb.RegisterStorageRequest{
			Name: name, Address: "127.0.0.1:1", ClusterId: clusterMap.ClusterID(), RevokedNames: []string{"valid"},
			NewestFormat: uint32(version.NewestFormat),
		}
		response, err := controlclient.Call(t.Context(), control, controlpb.RegisterStorage, request)
		require.NoError(t, err)
		require.Empty(t, response.Map.RevokedNames)
	}
	registerWithRevocation("early")
	f.startNodes(f.ListNodes(localcluster.RoleStorage))
	for _, node := range f.ListNodes(localcluster.RoleStorage) {
		f.waitUntil(node.Name+" has registered again", func() bool { return f.countRegistrations(node) > 1 })
	}
	registerWithRevocation("late")
}
