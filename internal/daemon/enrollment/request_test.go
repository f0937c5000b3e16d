package enrollment

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const day = 24 * time.Hour

func setClockOffset(endpoint *rpc.Endpoint, offset time.Duration) {
	endpoint.Clock.Synchronize(time.Now(), time.Now().Add(offset).UnixNano())
}

// requireUsableCredentials makes a call on a new connection.
func requireUsableCredentials(t *testing.T, file *config.File) {
	endpoint, err := file.NewEndpoint()
	require.NoError(t, err)
	defer endpoint.Close()
	require.NoError(t, Renew(t.Context(), endpoint, file))
}

func TestIssuerWhoseClockIsAheadIssuesUsableCertificates(t *testing.T) {
	f := newIssuerFixture(t)
	file, endpoint := f.join(pki.RoleStorage)
	setClockOffset(f.issuer, 200*day)
	require.NoError(t, Renew(t.Context(), endpoint, file))
	setClockOffset(f.issuer, 0)
	requireUsableCredentials(t, file)
}

func TestIssuerWhoseClockIsBehindAcceptsCallersAndReplacesNothing(t *testing.T) {
	f := newIssuerFixture(t)
	file, endpoint := f.join(pki.RoleStorage)
	setClockOffset(f.issuer, -3650*day)
	require.ErrorContains(t, Renew(t.Context(), endpoint, file), "the clock of "+f.addresses[1]+" is behind")
	setClockOffset(f.issuer, 0)
	requireUsableCredentials(t, file)
}

func TestRenewUsesTheAddressesOfTheLatestMap(t *testing.T) {
	f := newIssuerFixture(t)
	file, endpoint := f.join(pki.RoleClient)
	file.MetaAddresses = f.addresses[:1]
	require.Error(t, Renew(t.Context(), endpoint, file))
	endpoint.MetaAddresses.Store(f.addresses[1:])
	require.NoError(t, Renew(t.Context(), endpoint, file))
}

func TestExpiredCertificateNeedsTheAuthorityFile(t *testing.T) {
	f := newIssuerFixture(t)
	file, endpoint := f.join(pki.RoleAdmin)
	expired, err := f.Authority.IssueIdentityFor(endpoint.Identity.Principal, -time.Minute)
	require.NoError(t, err)
	require.NoError(t, pki.Save(file.CredentialsFile, expired))
	endpoint.Identity.ReplaceCertificate(expired)
	_, err = file.NewEndpoint()
	require.ErrorContains(t, err, `the certificate of "node7" expired`)
	require.ErrorContains(t, Renew(t.Context(), endpoint, file), `the certificate of "node7" expired`)

	file.AuthorityFile = filepath.Join(t.TempDir(), AuthorityFileName)
	require.NoError(t, pki.Save(file.AuthorityFile, newIssuerFixture(t).Authority))
	require.ErrorContains(t, Renew(t.Context(), endpoint, file), "another cluster")
	require.NoError(t, pki.Save(file.AuthorityFile, f.Authority))
	require.NoError(t, Renew(t.Context(), endpoint, file))
	requireUsableCredentials(t, file)
}

func TestAdministratorWhoJoinsAgainKeepsTheAuthorityFile(t *testing.T) {
	f, directory := newIssuerFixture(t), t.TempDir()
	authorityPath := filepath.Join(directory, AuthorityFileName)
	for authority, expected := range map[*pki.Authority]string{
		f.Authority: authorityPath, newIssuerFixture(t).Authority: "",
	} {
		require.NoError(t, pki.Save(authorityPath, authority))
		configPath, err := Join(t.Context(), f.createToken(pki.RoleAdmin), directory, "admin", config.File{})
		require.NoError(t, err)
		file, err := config.Load(configPath)
		require.NoError(t, err)
		require.Equal(t, expected, file.AuthorityFile)
		require.NoError(t, os.Remove(configPath))
	}
}
