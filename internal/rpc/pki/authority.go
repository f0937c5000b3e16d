package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"time"
)

const (
	// CertificateLifetime is the validity of a member's certificate.
	CertificateLifetime = 365 * 24 * time.Hour

	authorityLifetime = 30 * CertificateLifetime
	// clockSkewAllowance backdates the authority for machines whose clocks lag.
	clockSkewAllowance = 30 * 24 * time.Hour

	// serverName is the one DNS name in every certificate. It lets crypto/tls
	// verify a server at whatever address it has.
	serverName = "node.vulcan.invalid"
)

// Authority is a cluster's certificate authority.
type Authority struct {
	key         crypto.PrivateKey
	certificate *x509.Certificate
}

// GenerateKey returns a new private key.
func GenerateKey() (crypto.Signer, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Vulcan cluster " + rand.Text()[:10]},
		NotBefore: time.Now().Add(-clockSkewAllowance), NotAfter: time.Now().Add(authorityLifetime),
	}
	template.IsCA = true
	template.BasicConstraintsValid = true
	template.MaxPathLenZero = true
	template.KeyUsage = x509.KeyUsageCertSign
	authority := &Authority{key: key, certificate: template}
	if authority.certificate, err = authority.signCertificate(template, key.Public()); err != nil {
		return nil, err
	}
	return authority, nil
}

// CertifyKey returns a certificate that binds publicKey to principal until expiry.
// Its validity begins with the authority's, so no clock can make it "not valid yet".
func (a *Authority) CertifyKey(
	principal Principal, publicKey crypto.PublicKey, expiry time.Time,
) (*x509.Certificate, error) {
	subject, err := principal.getSubject()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{Subject: subject, NotBefore: a.certificate.NotBefore, NotAfter: expiry}
	template.DNSNames = []string{serverName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	return a.signCertificate(template, publicKey)
}

// IssueIdentity creates a key and a certificate of CertificateLifetime.
func (a *Authority) IssueIdentity(principal Principal) (*Identity, error) {
	return a.IssueIdentityFor(principal, CertificateLifetime)
}

// IssueIdentityFor creates a key and a certificate of the given lifetime.
func (a *Authority) IssueIdentityFor(principal Principal, lifetime time.Duration) (*Identity, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	certificate, err := a.CertifyKey(principal, key.Public(), time.Now().Add(lifetime))
	if err != nil {
		return nil, err
	}
	return newIdentity(key, certificate, a.certificate)
}

func (a *Authority) signCertificate(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(encoded)
}

// HasIssued reports whether identity belongs to the authority's cluster.
func (a *Authority) HasIssued(identity *Identity) bool {
	return a.certificate.Equal(identity.authority)
}

// Equal reports whether other is the authority of the same cluster.
func (a *Authority) Equal(other *Authority) bool {
	return a.certificate.Equal(other.certificate)
}
