package namespacepb

import (
	"bytes"
	"crypto/rand"
	"math"
	"regexp"
	"slices"
)

// DiscardProcessID is the Remover.ProcessId with which a clone or a restore removes its own incomplete
// copy. History omits such entries. Linux has no process with this id.
const DiscardProcessID = math.MaxUint32

// TemporaryPrefix begins every temporary name.
const TemporaryPrefix = ".vulcan-copy-"

var temporaryNamePattern = regexp.MustCompile("^" + regexp.QuoteMeta(TemporaryPrefix) + "[A-Z2-7]{26,}$")

// NewTemporaryName returns a unique name for a file or tree that is being built.
func NewTemporaryName() string {
	return TemporaryPrefix + rand.Text()
}

// NewTaggedTemporaryName is NewTemporaryName with tag, which has only capital letters, after TemporaryPrefix.
func NewTaggedTemporaryName(tag string) string {
	return TemporaryPrefix + tag + rand.Text()
}

// IsTemporaryName reports whether name is a result of NewTemporaryName.
func IsTemporaryName(name []byte) bool {
	return bytes.HasPrefix(name, []byte(TemporaryPrefix)) && temporaryNamePattern.Match(name)
}

// MakeKeptName returns the name of a copy that may hold the only version of some data. It is not temporary.
func MakeKeptName(temporaryName []byte) []byte {
	const suffix = ".kept"
	return slices.Concat(temporaryName[:min(len(temporaryName), MaxNameLength-len(suffix))], []byte(suffix))
}
