package pki

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
)

// Secret is an Authority or an Identity.
type Secret interface {
	// EncodePEM returns the certificates followed by the private key.
	EncodePEM() ([]byte, error)
}

// EncodePEM implements Secret.
func (a *Authority) EncodePEM() ([]byte, error) {
	return encodePEM(a.key, a.certificate)
}

// EncodePEM implements Secret. The authority's certificate follows the holder's.
func (i *Identity) EncodePEM() ([]byte, error) {
	keyPair := i.keyPair.Load()
	return encodePEM(keyPair.PrivateKey, keyPair.Leaf, i.authority)
}

// DecodeAuthority reverses Authority.EncodePEM.
func DecodeAuthority(contents []byte) (*Authority, error) {
	keyPair, err := tls.X509KeyPair(contents, contents)
	if err != nil {
		return nil, err
	}
	if !keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("%q is not a certificate authority", keyPair.Leaf.Subject.CommonName)
	}
	return &Authority{key: keyPair.PrivateKey, certificate: keyPair.Leaf}, nil
}

// DecodeIdentity reverses Identity.EncodePEM.
func DecodeIdentity(contents []byte) (*Identity, error) {
	keyPair, err := tls.X509KeyPair(contents, contents)
	if err != nil {
		return nil, err
	}
	if len(keyPair.Certificate) != 2 {
		return nil, fmt.Errorf("found %d certificates, expected the holder's and the authority's",
			len(keyPair.Certificate))
	}
	authority, err := x509.ParseCertificate(keyPair.Certificate[1])
	if err != nil {
		return nil, err
	}
	return newIdentity(keyPair.PrivateKey, keyPair.Leaf, authority)
}

// Save writes secret to a file of mode 0600, atomically.
func Save(path string, secret Secret) error {
	contents, err := secret.EncodePEM()
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durablefile.Write(path, contents, 0o600)
}

// LoadAuthority reads an authority that Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	return loadSecret(path, DecodeAuthority)
}

// LoadIdentity reads an identity that Save wrote.
func LoadIdentity(path string) (*Identity, error) {
	return loadSecret(path, DecodeIdentity)
}

func loadSecret[T any](path string, decode func([]byte) (*T, error)) (*T, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	secret, err := decode(contents)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return secret, nil
}

func encodePEM(key crypto.PrivateKey, certificates ...*x509.Certificate) ([]byte, error) {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	var contents []byte
	for _, certificate := range certificates {
		contents = append(contents, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return append(contents, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), nil
}
