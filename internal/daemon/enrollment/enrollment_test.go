package enrollment

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

type issuerFixture struct {
	*rpctest.Network
	t         *testing.T
	issuer    *rpc.Endpoint
	addresses []string
}

// newIssuerFixture lists a dead metadata node before the one that serves.
func newIssuerFixture(t *testing.T) *issuerFixture {
	network := rpctest.NewNetwork(t)
	issuer, address := network.NewEndpoint(pki.RoleMeta)
	discardNames := func(context.Context, *controlpb.RecordNamesRequest) error { return nil }
	ServeCertificates(issuer, network.Authority, discardNames, slog.New(slog.DiscardHandler), config.Meta{})
	closedListener := network.Listen("127.0.0.1:0")
	require.NoError(t, closedListener.Close())
	return &issuerFixture{network, t, issuer, []string{closedListener.Addr().String(), address}}
}

func (f *issuerFixture) createToken(role pki.Role) *Token {
	token, err := NewToken(f.Authority, f.addresses, role, nil, time.Hour, "")
	require.NoError(f.t, err)
	text, err := token.Encode()
	require.NoError(f.t, err)
	token, err = DecodeToken("\ufeff" + text[:80] + "\r\n" + text[80:] + "\r\n")
	require.NoError(f.t, err)
	return token
}

func (f *issuerFixture) join(role pki.Role) (*config.File, *rpc.Endpoint) {
	configPath, err := Join(f.t.Context(), f.createToken(role), f.t.TempDir(), "node7", config.File{})
	require.NoError(f.t, err)
	file, err := config.Load(configPath)
	require.NoError(f.t, err)
	endpoint, err := file.NewEndpoint()
	require.NoError(f.t, err)
	f.t.Cleanup(endpoint.Close)
	return file, endpoint
}

func requirePrivateMode(t *testing.T, path string) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestJoinGrantsOnlyTheRoleOfTheToken(t *testing.T) {
	f := newIssuerFixture(t)
	for _, role := range []pki.Role{pki.RoleClient, pki.RoleStorage, pki.RoleMeta, pki.RoleAdmin} {
		file, endpoint := f.join(role)
		require.Equal(t, pki.Principal{Name: "node7", Role: role}, endpoint.Identity.Principal)
		requirePrivateMode(t, file.CredentialsFile)
		require.Equal(t, role == pki.RoleMeta, file.AuthorityFile != "", "only metadata nodes get the authority's key")
	}
}

func TestJoinIsRefused(t *testing.T) {
	f := newIssuerFixture(t)
	revokedToken := f.createToken(pki.RoleClient)
	f.issuer.AddRevokedNames([]string{revokedToken.Identity.Name, "stolen"})
	foreignToken := newIssuerFixture(t).createToken(pki.RoleClient)
	foreignToken.MetaAddresses = f.addresses
	expiredIdentity, err := f.Authority.IssueIdentityFor(f.createToken(pki.RoleClient).Identity.Principal, -time.Minute)
	require.NoError(t, err)
	for _, testCase := range []struct {
		token          *Token
		name, expected string
	}{
		{revokedToken, "node", "revoked"},
		{f.createToken(pki.RoleClient), "stolen", "revoked"},
		{f.createToken(pki.RoleClient), "../node", "does not match"},
		{f.createToken(pki.RoleClient), "admin", "reserved for an administrator"},
		{foreignToken, "node", "unknown authority"},
		{&Token{MetaAddresses: f.addresses, Identity: expiredIdentity}, "node", "no metadata node issued"},
	} {
		directory := filepath.Join(t.TempDir(), "config")
		_, err := Join(t.Context(), testCase.token, directory, testCase.name, config.File{})
		require.ErrorContains(t, err, testCase.expected)
		require.NoDirExists(t, directory)
	}
}

func TestAdministratorJoinsUnderReservedName(t *testing.T) {
	_, err := Join(t.Context(), newIssuerFixture(t).createToken(pki.RoleAdmin), t.TempDir(), "admin", config.File{})
	require.NoError(t, err)
}

func TestJoinRefusesInvisibleCharactersInFailureDomain(t *testing.T) {
	token := newIssuerFixture(t).createToken(pki.RoleStorage)
	for _, domain := range []string{"rack\n1", "rack1\r", "rack1 ", "\ufeffrack1", "rack\xff"} {
		_, err := Join(t.Context(), token, t.TempDir(), "node", config.File{FailureDomain: domain})
		require.ErrorContains(t, err, "failure_domain is", "%q", domain)
	}
	_, err := Join(t.Context(), token, t.TempDir(), "node", config.File{FailureDomain: "Zürich/rack 1"})
	require.NoError(t, err)
}

func TestRenewReplacesTheKeyOfTheCallerOnly(t *testing.T) {
	f := newIssuerFixture(t)
	file, endpoint := f.join(pki.RoleStorage)
	before, err := os.ReadFile(file.CredentialsFile)
	require.NoError(t, err)
	require.NoError(t, Renew(t.Context(), endpoint, file))

	after, err := os.ReadFile(file.CredentialsFile)
	require.NoError(t, err)
	require.NotEqual(t, before, after)
	requirePrivateMode(t, file.CredentialsFile)
	inMemory, err := endpoint.Identity.EncodePEM()
	require.NoError(t, err)
	require.Equal(t, after, inMemory)

	_, _, err = requestIdentity(t.Context(), endpoint, f.addresses, "admin")
	fserrtest.RequireKind(t, err, fserr.Denied)
}

func TestInitializeClusterNeverReplacesKeys(t *testing.T) {
	directory := t.TempDir()
	configs, err := InitializeCluster(directory, []string{"a:7400", "b:7400", "c:7400"}, 12)
	require.NoError(t, err)
	file, err := config.Load(configs.MetaConfigs[1])
	require.NoError(t, err)
	require.Equal(t, "b:7400", file.Address)
	requirePrivateMode(t, file.AuthorityFile)

	_, err = InitializeCluster(directory, []string{"a:7400"}, 12)
	require.ErrorContains(t, err, "already exists")
	require.NoError(t, os.Remove(configs.AdminConfig))
	_, err = InitializeCluster(directory, []string{"a:7400"}, 12)
	require.ErrorContains(t, err, "another cluster")
}
