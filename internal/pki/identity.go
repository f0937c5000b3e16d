package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// Identity is the key and certificate of one process, with the authority that
// it trusts.
type Identity struct {
	Principal
	keyPair   tls.Certificate
	authority *x509.Certificate
}

func newIdentity(keyPair tls.Certificate, authority *x509.Certificate) (*Identity, error) {
	principal, err := GetPrincipal(keyPair.Leaf)
	if err != nil {
		return nil, err
	}
	if err := keyPair.Leaf.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("certificate of %q is not signed by %q: %w", principal.Name, authority.Subject.CommonName, err)
	}
	return &Identity{Principal: principal, keyPair: keyPair, authority: authority}, nil
}

// NewTLSConfig returns a configuration for either end of a connection. It
// accepts only peers that the cluster's authority has certified.
func (i *Identity) NewTLSConfig() *tls.Config {
	authorities := x509.NewCertPool()
	authorities.AddCert(i.authority)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.keyPair},
		ServerName:   serverName,
		RootCAs:      authorities,
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}
