package pki

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"
)

// Identity is the key and certificate of one process, with the authority that
// it trusts. It is safe for concurrent use.
type Identity struct {
	Principal
	authority *x509.Certificate
	keyPair   atomic.Pointer[tls.Certificate]
}

func newIdentity(key crypto.PrivateKey, certificate, authority *x509.Certificate) (*Identity, error) {
	principal, err := GetPrincipal(certificate)
	if err != nil {
		return nil, err
	}
	if err := certificate.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("certificate of %q is not signed by %q: %w",
			principal.Name, authority.Subject.CommonName, err)
	}
	identity := &Identity{Principal: principal, authority: authority}
	identity.keyPair.Store(&tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: key, Leaf: certificate})
	return identity, nil
}

// DeriveIdentity returns the identity of another key in the same cluster.
func (i *Identity) DeriveIdentity(key crypto.PrivateKey, certificate *x509.Certificate) (*Identity, error) {
	return newIdentity(key, certificate, i.authority)
}

// ReplaceCertificate makes later handshakes present the certificate of renewed,
// which names the same principal.
func (i *Identity) ReplaceCertificate(renewed *Identity) {
	i.keyPair.Store(renewed.keyPair.Load())
}

// GetExpiry returns the end of the certificate's validity.
func (i *Identity) GetExpiry() time.Time {
	return i.keyPair.Load().Leaf.NotAfter
}

// CheckExpiry returns an error if the certificate has expired at the time now.
func (i *Identity) CheckExpiry(now time.Time) error {
	if now.After(i.GetExpiry()) {
		return fmt.Errorf("the certificate of %q expired at %s, and the time is %s; correct the clock if it is wrong, "+
			"or else run 'vulcan certificate renew' if the configuration has an authority_file, or join again",
			i.Name, i.GetExpiry().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// GetVerificationTime returns the time at which to verify a peer's certificate:
// now, unless that precedes the holder's own certificate and so must be wrong.
func (i *Identity) GetVerificationTime(now time.Time) time.Time {
	if notBefore := i.keyPair.Load().Leaf.NotBefore; now.Before(notBefore) {
		return notBefore
	}
	return now
}

// NewTLSConfig returns a configuration for either end of a connection. It
// accepts only peers that the cluster's authority has certified.
func (i *Identity) NewTLSConfig() *tls.Config {
	authorities := x509.NewCertPool()
	authorities.AddCert(i.authority)
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.keyPair.Load(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return i.keyPair.Load(), nil
		},
		ServerName: serverName,
		RootCAs:    authorities,
		ClientCAs:  authorities,
		ClientAuth: tls.RequireAndVerifyClientCert,
	}
}
