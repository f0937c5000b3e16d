package namespacepb

import (
	"bytes"
	"crypto/rand"
	"math"
	"regexp"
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

// IsTemporaryName reports whether name is a result of NewTemporaryName.
func IsTemporaryName(name []byte) bool {
	return bytes.HasPrefix(name, []byte(temporaryPrefix)) && temporaryNamePattern.Match(name)
}
