package namespacepb

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"math"
	"regexp"
	"slices"
)

// DiscardProcessID is the Remover.ProcessId with which a clone or a restore removes its own incomplete
// copy. History omits such entries. Linux has no process with this id.
const DiscardProcessID = math.MaxUint32

const temporaryPrefix = ".vulcan-copy-"

var temporaryNamePattern = regexp.MustCompile("^" + regexp.QuoteMeta(temporaryPrefix) + "[A-Z2-7]{26,}$")

// NewTemporaryName returns a unique name for a file or tree that is being built.
func NewTemporaryName() string {
	return temporaryPrefix + rand.Text()
}

// DeriveTemporaryName is NewTemporaryName with the same result for each call with finalName.
func DeriveTemporaryName(finalName string) string {
	digest := sha256.Sum256([]byte(finalName))
	return temporaryPrefix + base32.StdEncoding.EncodeToString(digest[:])[:len(rand.Text())]
}

// IsTemporaryName reports whether name is a result of NewTemporaryName.
func IsTemporaryName(name []byte) bool {
	return bytes.HasPrefix(name, []byte(temporaryPrefix)) && temporaryNamePattern.Match(name)
}

// MakeKeptName returns the name of a copy that may hold the only version of some data. It is not temporary.
func MakeKeptName(temporaryName []byte) []byte {
	const suffix = ".kept"
	return slices.Concat(temporaryName[:min(len(temporaryName), MaxNameLength-len(suffix))], []byte(suffix))
}
