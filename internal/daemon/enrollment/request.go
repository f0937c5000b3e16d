package enrollment

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const (
	requestTimeout       = 5 * time.Second
	renewalCheckInterval = 10 * time.Minute
)

// Renew replaces the endpoint's key and certificate, in memory and in the
// credentials file. Established connections continue.
func Renew(ctx context.Context, endpoint *rpc.Endpoint, file *config.File) error {
	renewed, err := obtainRenewedIdentity(ctx, endpoint, file)
	if err != nil {
		return err
	}
	if err := pki.Save(file.CredentialsFile, renewed); err != nil {
		return err
	}
	endpoint.Identity.ReplaceCertificate(renewed)
	return nil
}

// listMetaAddresses returns the addresses in the cluster map, and then the other ones in file.
func listMetaAddresses(endpoint *rpc.Endpoint, file *config.File) []string {
	addresses := slices.Clone(endpoint.MetaAddresses.Load())
	for _, address := range file.MetaAddresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func obtainRenewedIdentity(ctx context.Context, endpoint *rpc.Endpoint, file *config.File) (*pki.Identity, error) {
	current := endpoint.Identity
	expiryErr := current.CheckExpiry(endpoint.Clock.GetTime())
	if expiryErr == nil {
		renewed, _, err := requestIdentity(ctx, endpoint, listMetaAddresses(endpoint, file), current.Name)
		return renewed, err
	}
	// No node accepts an expired certificate, so only the authority's key can replace it.
	if file.AuthorityFile == "" {
		return nil, expiryErr
	}
	authority, err := pki.LoadAuthority(file.AuthorityFile)
	if err != nil {
		return nil, fmt.Errorf("authority_file: %w", err)
	}
	if !authority.HasIssued(current) {
		return nil, fmt.Errorf("authority_file %s holds the authority of another cluster", file.AuthorityFile)
	}
	return authority.IssueIdentity(current.Principal)
}

// KeepRenewed renews the certificate whenever half of its lifetime has passed,
// until ctx ends.
func KeepRenewed(ctx context.Context, endpoint *rpc.Endpoint, file *config.File, logger *slog.Logger) {
	for ctx.Err() == nil {
		if err := endpoint.Identity.CheckExpiry(endpoint.Clock.GetTime()); err != nil {
			logger.Error("connections will fail", "error", err)
		}
		// The wall clock alone may be wrong, and must not cause a renewal.
		if !endpoint.Clock.WaitUntilSynchronized(ctx, renewalCheckInterval) {
			continue
		}
		if isRenewalDue(endpoint.Identity.GetExpiry(), endpoint) {
			if err := Renew(ctx, endpoint, file); err != nil {
				logger.Warn("certificate renewal failed", "expiry", endpoint.Identity.GetExpiry(), "error", err)
			}
		}
		ctxtime.Sleep(ctx, renewalCheckInterval)
	}
}

func isRenewalDue(expiry time.Time, endpoint *rpc.Endpoint) bool {
	return expiry.Sub(endpoint.Clock.GetTime()) < pki.CertificateLifetime/2
}

// requestIdentity has a new key certified by the first metadata node that answers.
func requestIdentity(
	ctx context.Context, endpoint *rpc.Endpoint, metaAddresses []string, name string,
) (*pki.Identity, *nodepb.CertifyResponse, error) {
	key, err := pki.GenerateKey()
	if err != nil {
		return nil, nil, err
	}
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, nil, err
	}
	var failures []error
	for _, address := range metaAddresses {
		callContext, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := nodepb.Certify.Call(callContext, endpoint.Pool, address,
			&nodepb.CertifyRequest{Name: name, PublicKey: publicKey})
		cancel()
		if fserr.Is(err, fserr.Unavailable) {
			failures = append(failures, err)
			continue
		}
		if err != nil {
			return nil, nil, err
		}
		certificate, err := x509.ParseCertificate(response.Certificate)
		if err != nil {
			return nil, nil, fmt.Errorf("parse the certificate from %s: %w", address, err)
		}
		if certificate.NotAfter.Before(endpoint.Identity.GetExpiry()) && isRenewalDue(certificate.NotAfter, endpoint) {
			failures = append(failures, fmt.Errorf("the clock of %s is behind: its certificate would expire at %s",
				address, certificate.NotAfter.Format(time.RFC3339)))
			continue
		}
		identity, err := endpoint.Identity.DeriveIdentity(key, certificate)
		return identity, response, err
	}
	return nil, nil, fmt.Errorf("no metadata node issued a certificate: %w", errors.Join(failures...))
}
