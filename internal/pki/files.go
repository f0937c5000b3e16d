package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/google/renameio/v2"
)

// Save writes the authority's certificate and key to a PEM file of mode 0600.
func (a *Authority) Save(path string) error {
	return saveKeyPair(path, a.keyPair.PrivateKey, a.keyPair.Leaf)
}

// LoadAuthority reads a file that Authority.Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	keyPair, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	if !keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("%s does not hold a certificate authority", path)
	}
	return &Authority{keyPair: keyPair}, nil
}

// Save writes the identity's certificate, the authority's certificate and the
// identity's key to a PEM file of mode 0600.
func (i *Identity) Save(path string) error {
	return saveKeyPair(path, i.keyPair.PrivateKey, i.keyPair.Leaf, i.authority)
}

// LoadIdentity reads a file that Identity.Save wrote.
func LoadIdentity(path string) (*Identity, error) {
	keyPair, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	if len(keyPair.Certificate) != 2 {
		return nil, fmt.Errorf("%s holds %d certificates, expected the holder's and the authority's", path, len(keyPair.Certificate))
	}
	authority, err := x509.ParseCertificate(keyPair.Certificate[1])
	if err != nil {
		return nil, fmt.Errorf("parse the authority's certificate in %s: %w", path, err)
	}
	keyPair.Certificate = keyPair.Certificate[:1]
	return newIdentity(keyPair, authority)
}

func saveKeyPair(path string, key any, certificates ...*x509.Certificate) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode the key for %s: %w", path, err)
	}
	var contents []byte
	for _, certificate := range certificates {
		contents = append(contents, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	contents = append(contents, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	return renameio.WriteFile(path, contents, 0o600)
}

func loadKeyPair(path string) (tls.Certificate, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("read credentials: %w", err)
	}
	keyPair, err := tls.X509KeyPair(contents, contents)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("parse credentials in %s: %w", path, err)
	}
	return keyPair, nil
}
