package pki

import (
	"crypto/sha256"
	"fmt"
)

// GetAuthorityFingerprint identifies the key of the authority that the identity trusts.
func (i *Identity) GetAuthorityFingerprint() string {
	return fmt.Sprintf("%x", sha256.Sum256(i.authority.RawSubjectPublicKeyInfo))
}
