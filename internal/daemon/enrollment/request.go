package enrollment

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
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
	renewed, _, err := requestIdentity(ctx, endpoint, file.MetaAddresses, endpoint.Identity.Name)
	if err != nil {
		return err
	}
	if err := pki.Save(file.CredentialsFile, renewed); err != nil {
		return err
	}
	endpoint.Identity.ReplaceCertificate(renewed)
	return nil
}

// KeepRenewed renews the certificate whenever half of its lifetime has passed,
// until ctx ends.
func KeepRenewed(ctx context.Context, endpoint *rpc.Endpoint, file *config.File, logger *slog.Logger) {
	for {
		if time.Until(endpoint.Identity.GetExpiry()) < pki.CertificateLifetime/2 {
			if err := Renew(ctx, endpoint, file); err != nil {
				logger.Warn("certificate renewal failed", "expiry", endpoint.Identity.GetExpiry(), "error", err)
			}
		}
		if !ctxtime.Sleep(ctx, renewalCheckInterval) {
			return
		}
	}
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
		response, err := nodepb.Certify.Call(callContext, endpoint.Pool, address, &nodepb.CertifyRequest{Name: name, PublicKey: publicKey})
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
		identity, err := endpoint.Identity.DeriveIdentity(key, certificate)
		return identity, response, err
	}
	return nil, nil, fmt.Errorf("no metadata node issued a certificate: %w", errors.Join(failures...))
}
