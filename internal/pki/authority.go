package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"time"
)

const (
	authorityLifetime   = 30 * 365 * 24 * time.Hour
	certificateLifetime = 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for machines whose clocks lag.
	clockSkewAllowance = 30 * 24 * time.Hour

	// serverName is the one DNS name in every certificate. It lets crypto/tls
	// verify a server at whatever address it has.
	serverName = "node.vulcan.invalid"
)

// Authority is a cluster's certificate authority.
type Authority struct {
	keyPair tls.Certificate
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	template := newTemplate(pkix.Name{CommonName: "Vulcan cluster " + rand.Text()}, authorityLifetime)
	template.IsCA = true
	template.BasicConstraintsValid = true
	template.MaxPathLenZero = true
	template.KeyUsage = x509.KeyUsageCertSign
	keyPair, err := createKeyPair(template, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{keyPair: keyPair}, nil
}

// IssueIdentity creates a key and a certificate for principal.
func (a *Authority) IssueIdentity(principal Principal) (*Identity, error) {
	subject := pkix.Name{CommonName: principal.Name, OrganizationalUnit: []string{principal.Role.String()}}
	template := newTemplate(subject, certificateLifetime)
	template.DNSNames = []string{serverName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	keyPair, err := createKeyPair(template, &a.keyPair)
	if err != nil {
		return nil, err
	}
	return newIdentity(keyPair, a.keyPair.Leaf)
}

func newTemplate(subject pkix.Name, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: subject, NotBefore: now.Add(-clockSkewAllowance), NotAfter: now.Add(lifetime)}
}

// createKeyPair generates a key and certifies it. A nil issuer means self-signed.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("generate key: %w", err)
	}
	parent, signingKey := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signingKey = issuer.Leaf, issuer.PrivateKey
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signingKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("sign certificate of %q: %w", template.Subject.CommonName, err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
