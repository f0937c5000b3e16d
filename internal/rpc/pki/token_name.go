package pki

import (
	"crypto/rand"
	"strings"
)

const (
	tokenNamePrefix   = "token-"
	tokenNameIDLength = 10
	// tokenNameOriginLength characters of a bootstrap id have 40 bits.
	tokenNameOriginLength = 8
)

// GenerateTokenName returns the name of a new token. bootstrapID identifies the metadata
// that would record its revocation.
func GenerateTokenName(bootstrapID string) string {
	origin := bootstrapID[:min(len(bootstrapID), tokenNameOriginLength)]
	return tokenNamePrefix + strings.ToLower(rand.Text()[:tokenNameIDLength]+origin)
}

// GetTokenOrigin returns a prefix of the bootstrapID with which name was generated. It is empty
// for a token that an earlier release created without a running cluster.
func GetTokenOrigin(name string) string {
	return strings.ToUpper(name[min(len(name), len(tokenNamePrefix)+tokenNameIDLength):])
}
