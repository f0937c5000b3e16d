package enrollment

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestJoinReplacesOnlyExpiredCredentials(t *testing.T) {
	f, directory := newIssuerFixture(t), t.TempDir()
	token := f.createToken(pki.RoleStorage)
	path, err := Join(t.Context(), token, directory, "node7", config.File{FailureDomain: "rack7"})
	require.NoError(t, err)
	before, err := config.Load(path)
	require.NoError(t, err)
	_, err = Join(t.Context(), token, directory, "", config.File{})
	require.ErrorContains(t, err, "already exists")

	expired, err := f.Authority.IssueIdentityFor(pki.Principal{Name: "node7", Role: pki.RoleStorage}, -time.Minute)
	require.NoError(t, err)
	require.NoError(t, pki.Save(before.CredentialsFile, expired))
	_, err = Join(t.Context(), token, directory, "", config.File{FailureDomain: "rack8"})
	require.ErrorContains(t, err, "omit the flags")
	_, err = Join(t.Context(), newIssuerFixture(t).createToken(pki.RoleStorage), directory, "", config.File{})
	require.ErrorContains(t, err, "already exists")
	_, err = Join(t.Context(), token, directory, "", config.File{})
	require.NoError(t, err)

	after, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, before, after)
	renewed, err := pki.LoadIdentity(after.CredentialsFile)
	require.NoError(t, err)
	require.Equal(t, expired.Principal, renewed.Principal)
	require.NoError(t, renewed.CheckExpiry(time.Now()))
}

// joinWithAuthority returns the [meta] section of a metadata node that joins with the authority's key at hand.
func (f *issuerFixture) joinWithAuthority() config.Meta {
	directory := f.t.TempDir()
	require.NoError(f.t, pki.Save(filepath.Join(directory, AuthorityFileName), f.Authority))
	path, err := Join(f.t.Context(), f.createToken(pki.RoleMeta), directory, "node7", config.File{})
	require.NoError(f.t, err)
	file, err := config.Load(path)
	require.NoError(f.t, err)
	return file.Meta
}

func TestJoinWithoutAControlLeaderCopiesTheSettings(t *testing.T) {
	f, settings := newIssuerFixture(t), config.Meta{Retention: &config.Duration{Duration: 720 * time.Hour}}
	issuer, address := f.NewEndpoint(pki.RoleMeta)
	ServeCertificates(issuer, f.Authority, func(context.Context, *controlpb.RecordNamesRequest) error {
		return fserr.New(fserr.Unavailable, "no control leader")
	}, slog.New(slog.DiscardHandler), settings)
	f.addresses[1] = address
	require.Equal(t, settings, f.joinWithAuthority())

	f.addresses = f.addresses[:1]
	require.Equal(t, config.Meta{Inherit: true}, f.joinWithAuthority())
}

func TestSettingsAreInheritedOnlyFromANodeThatKnowsThem(t *testing.T) {
	f, retention := newIssuerFixture(t), &config.Duration{Duration: 720 * time.Hour}
	endpoint, _ := f.NewEndpoint(pki.RoleMeta)
	file := &config.File{
		CredentialsFile: filepath.Join(t.TempDir(), "meta.pem"), Meta: config.Meta{Inherit: true, AuditLogFile: "/own"},
	}
	addPeer := func() *rpc.Server {
		peer, address := f.NewEndpoint(pki.RoleMeta)
		file.MetaAddresses = append(file.MetaAddresses, address)
		return peer.Server
	}
	serveSettings(addPeer(), file.Meta)
	_, err := InheritSettings(t.Context(), endpoint, file)
	require.ErrorIs(t, err, ErrSettingsUnknown)

	addPeer() // Like a node of release 0.4.0, it lacks the method.
	_, err = InheritSettings(t.Context(), endpoint, file)
	require.ErrorIs(t, err, errSettingsNotServed)

	serveSettings(addPeer(), config.Meta{Retention: retention, AuditLogFile: "/other"})
	for range 2 {
		settings, err := InheritSettings(t.Context(), endpoint, file)
		require.NoError(t, err)
		require.Equal(t, config.Meta{Retention: retention, AuditLogFile: "/own"}, settings)
		file.MetaAddresses = nil
	}
}
